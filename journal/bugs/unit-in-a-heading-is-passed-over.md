# Unit in a heading is passed over

**Who found it.** Independent testing of the importer.

**How it showed.** 1,640 ft were read as 1,640 m, and 3 hundreds as 3.

**The cause.** Brackets were stripped, and nothing checked that they had been used.

**The fix.** Every term of a unit is heeded, listed or refused.

**The test.** `no_heading_unit_or_cell_is_passed_over_in_silence`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** None is known.
