# `follow` advised bringing back a holder of a deleted run

**How it showed.** A run ended and was deleted while `follow` was still printing it. That sought the next part for all of `--wait`, and then said "Bring back a holder and resume".

**The cause.** Any refusal of a piece counts as one agent's failure, since another may have it. And nobody watches the manifest of a run that has ended.

**The fix.** The search ends once an agent has said that the run is deleted, and the command says that, with exit code 3. `run` and `resume` fetch parts in the same way. It costs nothing.

**The test.** `a_follower_of_a_run_that_is_deleted_says_so`, in `crates/cli/tests/end_to_end/stopping.rs`.

**Tried against it.** `run` was paused while its run finished, or was cancelled, and was deleted. Each time it said so within about two seconds, with 3.
