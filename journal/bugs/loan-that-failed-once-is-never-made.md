# A loan that failed once was never made

**Who found it.** Independent testing of the fixes.

**How it showed.** Guests' disks were full just as they started, so their shut-out folders lent nothing. A finished run stayed partly unreadable until they restarted.

**The cause.** A loan counted as taken once it had been tried.

**The fix.** A loan that fails on a disk which then refuses a trial write does not count, and is asked for again once such a write succeeds. A loan is made by restarting the agent, so
simply to try again would have restarted it for as long as its disk was full. What may be lent, and what a drain waits for, are unchanged.

**The test.** `a_loan_that_the_disk_refused_is_wanted_again_once_that_takes_writes` in `crates/cluster/node/src/saved/tests.rs`.

**The cost.** A trial write every ten seconds while the disk is full, and one restart of the agent afterwards. A loan that fails although the disk takes writes, as when a read fails,
still waits for the next start.
