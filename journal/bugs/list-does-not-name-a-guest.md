# An incomplete list does not name a guest that has held office

This bug is open, and no fix has been tried. Seed 164005842 showed it, and `442a910` has it too. Nothing is lost.

**How it shows.** Three hosts of four are destroyed, and the fourth has an empty disk and is cut off. Two guests take turns in office under a new record, and then that host takes over.
Its list says that it is incomplete, and names the three hosts. It omits a run that one of the guests holds, and does not name that guest.

**The cause.** A record waits only for the guests that a host's disk names. It does not remember one that has been its coordinator.

**The test.** `an_incomplete_list_names_a_guest_that_has_held_office`, among the simulator's tests, was expected to fail while the bug was open.

**Mended since.** See [disk-identity](../disk-identity.md).
