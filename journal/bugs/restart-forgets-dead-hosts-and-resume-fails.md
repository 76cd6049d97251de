# A restart forgot that hosts were declared dead

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With an operator's etcd, two hosts of three were declared dead. After every agent had restarted, unknown runs got 503 and `resume` failed.

**The cause.** The declaration was only in memory.

**The fix.** An agent that handles it saves `dead-of-ID`, and takes a host out when it hears that again. The file counts once any first host is heard. To deny runs on one host's word alone was rejected, since a host that was left out would then answer wrongly.

**The test.** `a_host_stays_dead_through_restarts_until_it_is_heard` in `saved/tests.rs`.

**The cost.** One more small file. A declaration waits up to a second for it.

**What is left.** Only the agent that was asked and the coordinator save it. If neither is a first host or the coordinator after the restart, it must be repeated.
