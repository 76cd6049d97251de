# Readers of local pieces escaped the budget

250 stalled readers of a piece with `?local=true` took an agent to 2 GiB. That request never waited for room, so that two agents could not wait for each other.

It now waits in a line of its own, which depends on no other agent. Scenarios and states, which may be of any size, are read one at a time. A wait used to end after two seconds
with or without room. Now it cuts the slowest reader instead. The system takes at most 256 KiB that it cannot send, and drops that when a reader is cut.

The test is `stalled_readers_of_any_answer_stay_within_the_budget`. The reproducer's agent now peaks at 387 MiB. The cost is that a fetch between agents waits while the room is full.

**Tried against it.** Readers that were slow but steady [cut each other for ever](steady-readers-cut-each-other.md), which is mended.
