# The simulator missed that another run's state was replaced

**Who found it.** The simulator's seed 950082684. A second reader confirmed from its narrative that the product was right.

**How it showed.** An agent that had been cut off heard late that a checkpoint was saved, and deleted the state before it. The checker said that
nothing replaced that.

**The cause.** A new record names a checkpoint from a copy of the catalog before it has looked at the manifests. The checker took that one to be in
use, though an earlier record had published its successor.

**The fix.** State may go under a new record only if an earlier record made both the checkpoint that lists it and a further one, took note of that,
and told this agent. Leaving out every checkpoint of an earlier record would have excused more. For other runs the checker had believed any agent that
was told of a checkpoint, and it now demands the record's note for those too.

**The test.** The case `isolated-agent-tidies-under-a-new-record`, and the planted bug `tidy-by-an-unrecorded-checkpoint`.

**The cost.** None.
