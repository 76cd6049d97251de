# A copied manifest hid the guests that a disk should name

**How it showed.** By reading [the fix that copies manifests](manifest-waits-on-one-copy.md). After a restart, a disk with such a copy named no guests, so a new record would not wait for them (H7).

**The cause.** A disk names the members of its latest manifest, unless it is not among them. The copy could be the latest.

**The fix.** It names those of the latest that it helped to save.

**The test.** `a_copy_of_a_later_manifest_does_not_hide_the_members_that_a_disk_has_worked_with` in `crates/engine/agent/src/task/tests.rs`.

**The cost.** None.

**Tried against it.** Only by simulation: about 120 variants of `manifest-waits-on-one-copy` kept the promises. None of their added faults brought a guest.
