# Cars drive against the flow in a bus lane, if OpenStreetMap counts it in `lanes:bus:backward`

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** `lanes:backward=1` with `lanes:bus:backward=1`. All 50 cars use the bus lane. With the same lane as `bus:lanes:backward=designated`, none does.

**The cause, as it was.** `Lanes::general` in `import/src/formats/osm/lanes.rs` leaves at least one lane, and does not list that.

**The fix.** A direction is closed to cars if the counts that are stated for it give every lane to buses. `busway=lane` does not close it, since it often stands beside a count of the other lanes.

**The test.** `lanes_that_are_kept_for_others_are_not_for_cars` in `crates/models/traffic/import/tests/import/osm.rs`.

**The cost.** None.
