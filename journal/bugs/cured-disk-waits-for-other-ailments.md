# A disk that had hung once was not tested again for a minute

**How it showed.** In seed 160063248 a machine's workers died for a while, and later its disk hung. Long after the disk was well, its zone had no copy of a run.

**The cause.** The wait for the next test doubles with each relapse, and all ailments shared one count.

**The fix.** The disk has its own.

**The test.** `a_disks_first_hang_is_no_relapse` in `crates/engine/agent/src/health.rs`, and the kept case `cured-disk-waits-for-other-ailments`.

**The cost.** None.

**Tried against it.** 679 variants of its kept case and of [another](first-pass-misses-a-run.md) had up to three more faults of disks, agents and workers. None failed.
