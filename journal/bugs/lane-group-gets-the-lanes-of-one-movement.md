# A lane group got the lanes of one movement

**Found by.** Independent testing of the importers.

**How it showed.** Lanes 1 and 2 with one green passed what one does: trips took 1,117 s for 192.

**Cause.** The import reduced lanes' numbers to counts, of which a group took the largest.

**Fix.** Movements keep their sets of lanes, and a group has their union.

**Test.** `a_lane_group_has_all_the_lanes_that_its_movements_use`, in `crates/models/traffic/import/tests/import/gmns_signals.rs`.

**Cost.** Edition 5, and version 10 of `network.bin`. Earlier imports must be made again.
