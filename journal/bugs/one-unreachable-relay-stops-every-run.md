# One relay that could not be reached stopped every run

**How it showed.** A machine joined with its relay's port filtered, or its name stopped resolving, and the run failed until it stopped.

**The cause.** A broken channel accused nobody, and probes try only the agents' own port. The last dial of a channel had no deadline.

**The fix.** A broken channel counts against both its machines, and more against the one that could not be reached, so that the run
[shuns](workers-that-die-slowly-are-never-left-out.md) it after two. A relay that has failed keeps its other channels open until it is
stopped, or its peers would blame it. Dialling ends after about 8 s.

**The tests.** `a_machines_relay_cannot_be_reached` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** The run loses about 8 s each time that it tries the machine again. A filter that comes under an open channel is found only by
the stall, after four worker timeouts.

**Tried against it.** A real run went on when a machine's name stopped resolving. Simulated runs went on with one filtered relay of three,
two of four and two of five. They are found one at a time, in about 17 s each, so three of seven and four of twelve stalled the run for
longer than the checker's 40 s.
