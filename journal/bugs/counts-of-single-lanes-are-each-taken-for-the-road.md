# Counts of single lanes are each taken for the road

**Who found it.** Independent testing of the importer.

**How it showed.** Counts under `Lane No` made `calibrate` halve a demand that matched.

**The cause.** Four headings of lanes were known, and rows that another column told apart passed for repeated counts.

**The fix.** More headings are read. Any other column that tells such rows apart is refused, unless it is a date, a station or a remark. The rest are
listed.

**The test.** `a_count_of_some_unknown_part_is_not_set_against_the_whole`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** Repeated counts that only an unknown column tells apart are refused.
