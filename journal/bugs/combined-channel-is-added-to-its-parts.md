# A combined channel was added to its parts

**Who found it.** Independent testing of the fixes to the importer, one of which caused it.

**How it showed.** `A`, `B` and `A+B` made a count of 2,000 for 1,000.

**The cause.** Only five names of a total were known.

**The fix.** `Combined`, `Sum` and `Both` are the whole road. A name that joins other lanes by `+` or `&` is refused.

**The test.** `a_count_is_the_sum_of_one_stations_lanes_on_one_day`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** None.
