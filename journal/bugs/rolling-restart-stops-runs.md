# A rolling restart stopped runs

**How it showed.** Agents were restarted once each, one after another, and a run that had no workers on any of them stopped.

**The cause.** Every failure since the last checkpoint counted towards giving up, whatever had caused it.

**The fix.** The count begins again whenever one more machine is found to have been lost. So only a machine that is lost again and again, or
the run itself, can use it up.

**The tests.** `agents_are_restarted_one_after_another` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** A run still stalls while restarts come faster than it can save. One that kills a different machine each time is stopped later.

**Tried against it.** Sixteen real agents were restarted in turn, the coordinator and etcd's hosts among them, and the run went on. So it
did with twelve simulated ones, 0.3 to 1.5 s apart. Fifteen that were restarted three times over, 0.6 s apart, stopped it for lost
coordinators.
