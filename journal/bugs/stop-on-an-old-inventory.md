# A run stopped for a disk that had room again

**How it showed.** Seed 62046980 stopped for full disks 12 s after one had been freed.

**The cause.** The enrolment had waited long for another machine, and judged the disk by its inventory.

**The fix.** An inventory whose fault the heartbeats no longer show counts as a machine left out, which earns the run further tries.

**The tests.** The kept case `inventory-is-out-of-date`, and `an_inventory_of_a_disk_that_has_room_again_is_out_of_date` in
`crates/engine/coordinator/src/recovery/mod.rs`.

**The cost.** None.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
