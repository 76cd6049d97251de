# A lost machine stopped a run with many tiles

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** With 250,000 tiles, 21 coordinators in turn froze as they planned the next epoch.

**The cause.** Giving a tile away searched its worker's whole list, so dealing took time by the square of the tiles.

**The fix.** Each tile's place in that list is kept.

**The test.** `mending_a_placement_does_not_take_time_by_the_square_of_the_tiles` in `crates/engine/balance/tests/policy/placement.rs`.

**The cost.** A plan takes 8 more bytes for each tile.
