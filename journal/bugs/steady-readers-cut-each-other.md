# Steady readers cut each other for ever

**How it showed.** Six clients each read a piece of 10 MiB at 500 KB a second, from an agent with 64 MiB. In a minute none had got to the end.

**The cause.** Whoever had waited three seconds for room cut the reader that had had its answer longest, and so the one that was nearest its end. That one asked again, and cut the next.

**The fix.** The reader that has had its answer longest is spared while it goes on reading, and the next is cut. The same six then all finished within 54 s.

**The test.** `steady_readers_that_do_not_fit_together_all_finish`, in `crates/cluster/node/src/http/budget/tests.rs`.

**The cost.** A reader whose answer fills the room by itself keeps other large answers waiting for 20 s, where it was 3.

**Tried against it.** If the oldest reader only sipped, it was spared for hours while the others cut each other as before. The reader that is cut is
now the one that needs longest to finish at its pace so far. The test is `steady_readers_finish_beside_an_older_one_that_only_sips`.
