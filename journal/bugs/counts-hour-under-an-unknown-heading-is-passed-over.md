# A count's hour under an unknown heading is passed over

**Who found it.** Independent testing of the importer.

**How it showed.** One row for each link, with its hour under `stunde`, was set against the whole run.

**The cause.** Bare numbers were suspected only if they told rows apart.

**The fix.** Without a period, an unknown column whose numbers could all be hours is refused. Any other is listed.

**The test.** `a_count_of_some_unknown_part_is_not_set_against_the_whole`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** A column of small codes under an unknown heading must be deleted.
