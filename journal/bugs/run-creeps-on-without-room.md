# A run that had no room did not stop within its patience

**How it showed.** In seed 130304480 two machines were destroyed, and six runs had no room on the rest. Each crept on for minutes, with a new epoch every second, and kept the others in the queue.

**The cause.** Each epoch saved a checkpoint before its state was weighed, which renewed the run's patience. So did going back to the queue.

**The fix.** The queue remembers since when a run has lacked room, until one of its epochs has gone on for 10 s.

**The test.** The kept case `run-creeps-on-without-room`.

**The cost.** Such a run now stops and asks for more workers or memory, where it might have crept to its end.

**Tried against it.** The fix could stop a run that was getting on. A machine that the run needed was away for 5 s, and again later, and no epoch between lasted 10 s. The second absence got no patience at all,
where `04323e0` finishes the run. That is [mended](old-lack-of-room-stops-a-run.md).
