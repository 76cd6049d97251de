# Every large call copied its LP, however large that was

**How it showed.** The [fix for one large call](one-call-fills-dozens-of-workers.md) caused it. In a heavy tick of 300 calls with 4,000 rows each, an LP of 2 MiB was copied 302 times.
An LP of 12 MiB that sent 400,000 messages took its worker's heap to 41 MiB, with a budget of 32. The results were right.

**The cause.** Any call of more than about 100 KB that was run for good copied its LP, in case it had to be run again. Running it again took a second copy. Neither was weighed.

**The fix.** An LP is copied only if two copies fit in its worker's unused memory, and only for a call that makes about a third as much as the LP holds, or more (`run_large` in `kernel/src/tile/for_good.rs`).

**The tests.** `a_large_lp_is_not_copied_for_each_call_of_a_heavy_tick` and `a_large_lp_that_sends_many_messages_is_not_held_three_times` in `testing/simulator/tests/limits`.

**The cost.** A large call of an LP with over 256 KiB may be begun once more.

**What stayed open,** until [the copy went altogether](one-call-fills-dozens-of-workers.md). The call of an LP that has no room to be copied keeps all its messages, packed, as every call used to. An LP of 4 MiB that sends 1.5 million to 24 workers takes its own heap to 26 MiB, with a budget of 16.
Copying it does not fit either. `a_large_lp_that_fills_dozens_of_workers_keeps_its_own_to_the_budget` was expected to fail.

**Tried against it,** by its author only: the [drawn runs and seeds](one-call-fills-dozens-of-workers.md) that came after it, most of the runs with an LP of 0.4 to 3 MiB.

**Tried against it.** Someone who had not written the fix read it for a wrong row, ran nothing, and found none. A second try that is broken off is undone as the first is.
A call whose LP is not copied keeps every message, so it is never run again.
