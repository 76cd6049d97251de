# Bursts of messages overfill a very small worker

**How it showed.** Of [238 drawn runs](heavy-tick-stops-a-run.md), three had calls of 25,000 to 50,000 messages and workers with 16 MiB, and no tiles moving. A worker had 15 to 18 MiB of its own,
which with 8 for the program is 1.4 to 1.6 times its budget. The results were right. After the fixes named below, 8 of 99 such drawn runs were still over,
all of them with many messages. Seven had 16 MiB, and one of those reached twice that, with tiles moving. The other had 32 MiB, and reached 1.4 times.

**The cause,** from following the heap round by round in the test below. Bursts that overlap take nearly all that the state may have, which is four fifths of the budget. All of it is certain, so no retreat frees it.
The program's 8 MiB come on top of that, with a tenth of the budget for speculation and a few MiB of lists and copies. With 32 MiB, that test's bursts fit.
The state is measured only every 150 ms, so a short burst may also pass its limit unseen. The real runs were not diagnosed one by one.

**What was tried.** The fixes for [one large call](one-call-fills-dozens-of-workers.md) and for [repeated broadcasts](repeated-broadcast-escapes-the-budget.md) were measured on 16 such cases. The last of them took
up to 2 MiB from some, and nothing from the worst, which stays at 16 MiB of heap. What is left is to hold pending events in less memory, or to count the program against the state, which would stop runs that now finish.

**The fix** came with [the batched kernel](../batched-kernel.md), which holds such an event in 32 bytes where it took 96. The drawn runs on real workers were not repeated.

**The test.** `bursts_of_messages_keep_a_very_small_worker_to_its_budget` in `testing/simulator/tests/limits`, with and without moves.

**On real workers,** a debug build later showed 29 MiB or more on a budget of 16. With one call of three million messages to 48 workers, its 30 MiB were 13 of the program and 6 of the others'
inboxes, which all are shared, and 11 of its own. No such call took a worker's own pages past 12.5 MiB. A figure of 44 MiB was reported too, and was not seen again. `crates/tidewarp/tests/large_calls.rs` holds real workers to the budget
by that measure. It fails if the messages are kept in memory.
