# No copies made with fewer machines than copies

**Found by** independent testing of saving.

**How it showed.** With three copies wanted and two machines up, parts stayed on one disk.

**The cause.** Only a lack of pieces or of a build led to copying without an epoch.

**The fix.** Every shortage first makes what copies it can, a lack of memory or of disks included. See [one-account.md](../one-account.md).

**The test.** `too_few_machines_still_get_as_many_copies_as_they_can_keep` in `testing/simulator/tests/sim/offered.rs`, which fails on `9ef12375`.

**The cost.** A stop can come later, by the time of the copying.
