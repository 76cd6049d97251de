# The plans that a worker has decoded escape its budget

This bug is open.

**How it showed.** In a study of 300,000 trips, a worker of a release build with 32 MiB had 66 resident. Of those 25 were the program's pages, which all workers share, and
41 its own. The same trips without a study take 15. With 600,000 trips and 48 MiB it had 79 of its own. The excess comes with the first run that reads the plans, and stays.
It is no speculation, and has nothing to do with [heavy ticks](heavy-tick-stops-a-run.md). The results are right.

**The cause,** found by reading. A worker keeps up to 64 MiB of an earlier run's decoded parts (`rows/src/earlier.rs`), in case its next tile needs the same. Nothing counts them, and they are kept
until its epoch ends. A plan takes 64 bytes there, so 18 and 37 MiB in these studies, which is about the excess. The usual budget has room for it.

**What a fix needs.** None has been tried. Dropping the parts once the tiles are built leaves the peak while they are built. Keeping fewer makes each tile fetch and decode whole parts again.
So parts would have to be decoded a range at a time.

**The test.** The reproducer [`decoded-plans-escape-the-budget`](../../testing/known-bugs/traffic/decoded-plans-escape-the-budget/repro), which is expected to fail.
