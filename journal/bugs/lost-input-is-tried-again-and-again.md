# A run whose input was gone took twice its patience to stop

**How it showed.** A study whose earlier run had been deleted started its workers again and again for over a minute, and then said that it had "failed again and again".

**The cause.** A worker that could not read an earlier run died like any other, whether the answer had been final or not.

**The fix.** If the cluster says that the input is unknown, deleted or stopped, the worker ends with an exit code of its own. The run then stops at once, and names the input.

**The test.** `a_run_whose_input_is_gone_stops_at_once` in `crates/cli/tests/cluster/studies.rs`.

**The cost.** One more kind of trouble in heartbeats, which only agents of one build exchange.

**Tried against it.** On real agents, a run whose input was cancelled or deleted stopped at once, and one whose input was still at work had not stopped after 12 s. The
stop can come before the submission is saved, which is then refused with the same reason, and may never be listed. With a busy disk that happened once in 40. The test would
have failed then, and now takes the reason from the refusal.
