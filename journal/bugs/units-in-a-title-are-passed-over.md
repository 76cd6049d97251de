# Most units in a title are passed over

**Who found it.** Independent testing of planners' tables.

**How it showed.** Under `per 100 million VMT` a ratio was 6.15 for 0.82. Costs in `£m`, trips in `100s` or `PCUs`, and counts in `veh/h` were misread too.

**The cause, as it was.** Thirteen substrings stood for all multiples, one heading's multiple excused all columns, and rates and car units were checked only in part.

**The fix.** A title is taken apart into words, and a multiple is told from a sum such as `$9 million`. Each column of amounts needs its own multiple to excuse it. Demand and counts are both checked for car units and for hourly rates.

**The test.** `a_multiple_is_told_from_a_sum_and_from_a_name` in `crates/models/traffic/import/src/formats/table/titles.rs`, `many_cases_blank_subtotals_and_units_in_a_title_are_not_passed_over` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and `a_road_is_counted_once_whatever_its_days_stations_and_classes_are_called` in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** None.
