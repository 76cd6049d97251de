# The stop for a deadlocked handler named no LP

A handler that never returned stopped its run with "worker 0 does not answer", which gave the modeller nowhere to look.

A worker that is stuck can say nothing, so it must say beforehand. That costs time for every event, and is done only in a *wary* epoch, which follows two that may have timed out. A wary worker writes each
event's LP into the memory that it shares with its agent. The agent reads that when it looks at a silent worker, and puts it in its complaint, which becomes the reason for the stop.

The test is `a_handler_that_never_returns_is_named_by_its_lp`. An epoch's `Work` has one more field.

**Tried against it.** A model that is stuck in `start`, and one in `close`. Neither stop named an LP. [Both now do](slow-start-kills-healthy-workers.md).
