# Cars still used the bus lane of a two-lane street

**Who found it.** Independent testing of the fixes of tables and maps.

**How it showed.** `lanes=2` with `lanes:bus:backward=1` sent 50 of 50 cars down the bus lane. With `lanes:forward=1` too, it sent none.

**The cause.** [The first fix](cars-use-a-direction-whose-only-lane-is-for-buses.md) needed a count for one of the directions, which mappers leave out when the lanes are shared evenly.

**The fix.** It takes the direction's share of the lanes as the rest of the import does.

**The test.** `lanes_that_are_kept_for_others_are_not_for_cars` in `crates/models/traffic/import/tests/import/osm.rs`.

**The cost.** None.
