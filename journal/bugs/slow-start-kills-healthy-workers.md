# A slow `start` or `close` got healthy workers killed

A worker had to start all its LPs within three worker timeouts, and close them all within one, however short each call was. With 12 s of such calls and a timeout of 2 s, a run lost two epochs at its start or six at
its close, and a slower one would have stopped. If one call never returned, the stop named no LP.

A worker now always writes the LP that it is starting or closing into the memory that it shares with its agent. The agent names that LP in its complaint. While the LP keeps changing, the agent waits, and tells the
coordinator so.

The test is `a_worker_is_waited_for_while_it_goes_on_from_one_lp_to_another`. Real runs that were stuck in either call named their LP. There is one new message, and one store for each LP at each end of a run.

**Tried against it.** By reading, nothing was found. The coordinator's part had no test. It now has `a_round_is_waited_for_while_a_worker_goes_on_from_one_lp_to_another`
in `crates/engine/coordinator/src/epoch.rs`, which fails without it.
