# Zones of the skims stood on railways

**How it showed.** With a railway beside the roads, many cells said that there was no way.

**Cause.** A grid's zone was the node nearest to the middle of its cell, whether or not a road touched it.

**Fix.** Zones stand on the largest part of the roads that round trips join, or on any road if that part is not most of them. The
grid spans those nodes.

**Test.** `the_zones_of_a_grid_stand_on_the_main_network`, in `crates/cli/tests/end_to_end/skims.rs`.

**Cost.** The zones of a grid may be other nodes than before.

**Tried against it.** The fix was read for cases that it misses, and none was found. No variant was run.
