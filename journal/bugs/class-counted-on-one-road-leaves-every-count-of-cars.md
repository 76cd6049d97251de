# A class counted on one road left every count of cars

**Who found it.** Independent testing of the fixes.

**How it showed.** With a count of `hov2` on one road, another road's count of `car` was set against `sov` alone.

**The cause.** The classes that are counted apart were gathered over the whole file.

**The fix.** They are gathered for each set of links.

**The test.** `a_calibration_heeds_a_weight_of_zero_and_counts_car_pools_as_cars`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** None known.
