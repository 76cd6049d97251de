# Smaller misreadings of imports

Independent testing of the importer saw these, and wrote no reproducers. None of the fixes has a known cost.

| how it showed | cause | fix | test |
|---|---|---|---|
| A timed `toll` overruled `toll_truck` | Each row was reduced to a price first | A change replaces only its columns | `a_class_pays_the_toll_that_fits_it_best` |
| A night's rule fell on the wrong morning | One day's flag served three days | Each day has its own | `a_night_belongs_to_the_day_on_which_it_begins` |
| `maxweight:conditional` was ignored | Its key was not followed through the day | It is, for trucks | `a_narrower_tag_overrules_only_what_it_speaks_of` |
| `Rs.50` was 0.50 | The point was kept | A point after a letter ends a word | `a_charge_is_paid_once_by_those_whom_it_is_for` |
| TNTP's `toll (cents)` was guessed at | Brackets were stripped | They are read as a table's are | `a_toll_is_in_the_unit_of_its_heading` |
| Missing facilities passed, and an `endTime` of `-Infinity` was refused | An error was dropped, and a word was unknown | The first is listed, and the second means none | `the_files_that_a_configuration_names_must_be_what_it_says` |
| `column = "truck"` or `"pm"` lost its meaning, and `matrix` on a CSV file passed | A named column's heading was not read | It is, and idle keys are refused | `times_are_read_whole`, `a_tables_figures_reach_the_classes_of_its_rows` |
| `4:00 PM - 6:00` lasted 14 hours | The end was read alone | It is the next time that the clock shows | `times_are_read_whole` |
| `volume` won over `observed` | The order of the headings | Those that say counted come first | `lanes_are_added_up_and_a_rate_is_for_its_period` |
| Counts of `car` missed `hov2` | A class's name came before its kind | The kind counts, less what is counted apart | `a_calibration_heeds_a_weight_of_zero_and_counts_car_pools_as_cars` |
| An unknown `coord_ref_to` meant the start of green | It was the last arm of a match | It is refused | `an_offset_of_an_unknown_moment_is_refused` |
