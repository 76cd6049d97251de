# A run that waited for its pieces still kept some others queued

**How it showed.** By reading. A run that it had crowded out of memory stayed queued for the whole of its patience, on idle machines. So did runs of other sizes, while a [try alone](crowded-out-run-waits-for-ever.md) was owed.

**The cause.** A run [stood aside](waiting-run-holds-the-queue.md) only for those of its own size, and those that it had crowded out waited for its end even then.

**The fix.** It stands aside for any run that waits because of it, and then holds none back.

**The tests.** `a_run_that_stands_aside_holds_back_none_that_it_had_crowded_out` and `every_size_waits_behind_a_try_alone`, in `crates/engine/coordinator/src/queue/tests.rs`.

**The cost.** If its pieces come back, the two may crowd each other once more.

**Tried against it.** About 120 variants of `waiting-run-holds-the-queue`, with up to three more faults or runs, kept the promises. A case with scarce memory and many runs could not be judged: the checker
called it a needless wait in two thirds of its variants. In the one that we read, the run had been crowded out by another that was at work, for which the checker makes no allowance.
