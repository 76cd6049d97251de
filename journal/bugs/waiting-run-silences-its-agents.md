# A run that waited for a machine silenced its agents

**How it showed.** While a run lacked a machine, the survivor answered 503 for it and for the whole list, though etcd was well.

**The cause.** Its disk had a manifest that the lost coordinator had not yet published. An agent that is ahead of the record cannot tell
that from a record which has lost writes, and only a publication or a stop told it otherwise.

**The fix.** Whenever a run has no epoch at work, the coordinator notes in the record that any such manifest is accounted for.

**The tests.** `a_manifest_that_will_never_be_published_does_not_silence_its_agent_while_the_run_waits` in
`crates/engine/coordinator/src/census/tests.rs`.

**The cost.** One more write of the record after such a failure.

**Tried against it.** The change was read for holes, and none was found. Nothing more was run.
