# The simulator's checker blamed an agent for tidying late

In seed 100114716 an agent was paused just as it was told that a checkpoint was saved. The record was lost, and a new one found the manifest before that on another disk.
The agent woke and deleted its own copy of that manifest, whose replacement it held. Nothing was lost, and the agent could not have known of the new record.

The check of removals now protects a manifest that a record names only if that record wrote it. The replacement must still have been saved on that machine.
The kept case is `paused-agent-tidies-under-a-new-record`, and [the second reading](../replaced-tests.md) judges the change.
