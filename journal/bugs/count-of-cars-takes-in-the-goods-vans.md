# Count of cars takes in the goods vans

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** A right count of cars cut them from 300 to 179, and LGVs from 200 to 123.

**The cause.** `car` stood for every class that drives as a car.

**The fix.** It leaves out classes named as vans, goods vehicles or motorcycles.

**The test.** `a_calibration_heeds_a_weight_of_zero_and_counts_car_pools_as_cars`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** One count of cars and vans together must be split.
