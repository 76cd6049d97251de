# A largest weight of a round size still changed a project's list

**Found by** independent testing of the fix for [one weight in a list](one-weight-in-a-projects-list-adds-a-fifth-more-trips.md).

**How it showed.** A list with 230 for 220 in one row gave 1,703 trips for 1,559. The same trips by 12 minutes in the base and by 6 in the project added 600 and dropped 600, which was new with that fix.

**Cause.** Each period was taken for a list's row unless its figures were round. So a spread of 5, 10 or 15 minutes split one list into rows and periods, and real periods of 6 minutes passed for rows.

**Fix.** A length is judged once, for both tables, by all the periods that have it: real ones are whole minutes, and don't overlap.

**Test.** `a_list_with_round_times_changes_by_one_row_whatever_its_largest_weight` and `short_periods_are_not_taken_for_a_lists_rows`, in `crates/models/traffic/import/tests/import/other_demands.rs`.

**Cost.** One more sort of the short periods. It is still inferred, since the saved base does not say whether it was a list: a base in quarters of an hour, against a list whose spread is just that, keeps its total but exchanges trips.
