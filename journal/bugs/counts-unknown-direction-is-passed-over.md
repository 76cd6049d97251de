# A count's unknown direction is passed over

**Who found it.** Independent testing of the importer.

**How it showed.** `A to B` and `B to A` were both set against one link.

**The cause.** A direction that was not understood was dropped if the row named one link.

**The fix.** Those words are read. Unconfirmed directions are refused if one link has several.

**The test.** `a_count_is_set_against_its_own_direction`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** None is known.
