# A local run that stopped at its start could never be resumed

**Found by** independent testing of the clients.

**How it showed.** Every `resume` waited for a port of the first command.

**Cause.** The record awaited the addresses that had been unheard, and each command draws new ones.

**Fix.** If one of those is no longer a host or a guest, the present ones are awaited.

**Test.** `hosts_that_have_other_names_now_are_awaited_under_those` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** None.
