# A deleted run came back, since only guests had its tombstone

**How it showed.** One host's disk was full and the other host was down, and a deletion was acknowledged on two unlisted machines. After
etcd was lost, the two hosts listed the run again, as finished, in a list that was called complete.

**The cause.** A deletion must be known to a listed host, and one with a full disk counted though it had written nothing.

**The fix.** Only a host that has written the tombstone counts. A disk that is still too full once the run's files have gone keeps it as
an empty file, and a scrub has it merged into `tombstones` when there is room.

**The tests.** `a_host_whose_disk_is_full_keeps_a_deletion_that_guests_have_taken` in `testing/simulator/tests/sim/blackouts.rs`, and the
checker now demands it of every deletion. With real processes the run now gets 404.

**The cost.** While no host's disk takes even an empty file, or each is full and lacks more than 64 tombstones, a deletion frees its space
but is not acknowledged.

**Tried against it.** In sixty simulated plans one host was full and the other full, hung or down, while one run or three were deleted. Then came
power cuts, read errors, and old, damaged or emptied disks, and last a new record that heard no guest. Each plan had a deletion acknowledged, and none
broke a promise. More than 64 tombstones were not tried.
