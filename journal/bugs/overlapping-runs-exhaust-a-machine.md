# A run that fitted alone was stopped beside another

**How it showed.** The queue starts runs of different sizes on the same machines. If together they needed more memory than there was, the system killed
one's workers until it had "failed again and again" (N25).

**The cause.** Nothing adds up their memory, and nothing can: what a model will hold is known only as it runs.

**The fix.** An agent tells a worker that the system killed for memory from one that died otherwise, by the kernel's count of such kills. At its fourth failure with
no checkpoint between, such a run goes back to the queue until the other runs on that machine have ended. A run
that is too large by itself still stops, and says that it was for want of memory.

**The test.** `a_run_that_has_no_memory_beside_another_waits_for_it` in `testing/simulator/tests/sim/blame.rs`. The kernel's count was tried by hand, with two agents in control groups.
With 440 MiB each, one run was queued and both finished. With 360 MiB it was queued too, but was then killed alone and stopped, though its twin had just fitted.

**The cost.** One more kind of trouble in heartbeats. A run that is too large by itself stops only after its neighbours have ended. A killer outside the kernel is not recognised.

**Tried against it.** With four such runs in the simulator, [one was still stopped](crowded-out-runs-stop-each-other.md). That is mended.
