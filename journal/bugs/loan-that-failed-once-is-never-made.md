# A loan that failed once is never made

**This is open.** Independent testing of the fixes found it.

**How it shows.** Guests' disks are full just as they start, so their shut-out folders lend nothing. A finished run stays partly unreadable until they restart.

**The cause.** A loan counts as taken once it has been tried.

**Why no fix was built.** A loan is made by restarting the agent, so simply to try again would restart it every ten seconds while its disk is full.

**The test** is among the known issues.
