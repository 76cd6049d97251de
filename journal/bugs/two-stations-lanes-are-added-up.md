# Two stations' lanes were added up

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Lanes `A1`, `A2`, `B1` and `B2` of two stations on one link made one count of 1,980, for two of 1,000 and 980.

**The cause.** A sum took in every lane whose name it had not met, whatever its station or day.

**The fix.** Each station and day has its own sum. A column with another value for every lane, such as a counter of its own, divides nothing.

**The test.** `a_count_is_the_sum_of_one_stations_lanes_on_one_day`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** Lanes 1 and 2 at one station, with 3 and 4 at another, are refused with that doubt.
