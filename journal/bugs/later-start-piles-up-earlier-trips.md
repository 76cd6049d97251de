# A later start piled all earlier trips up at that moment

**How it showed.** With `start=16:00` the morning's 1,000 trips left at 16:00:00 and jammed the evening. With an early `end`,
trips that never left were called unfinished.

**Cause.** A departure before the start was moved to the start, and the warning counted all imported trips.

**Fix.** Trips outside `start` and `end` are left out. Runs, studies and comparisons say how many, and count only the rest as
finished or not.

**Test.** `trips_outside_the_run_are_left_out_and_are_not_called_unfinished`, in `crates/cli/tests/end_to_end/study_figures.rs`.

**Cost.** A run that an earlier build made with such a start no longer verifies, since its rows were wrong.

**Tried against it.** Studies and comparisons that start or end in the middle of the trips, a sample, and a run and a study with no
trip left gave the right counts and savings. Nothing was found.
