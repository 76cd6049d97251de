# The simulator took a recorded call-off for a change that no record had held

**Who found it.** The simulator, in seeds 9600001110, 9600060171, 8420003834 and 8420004127.

**How it showed.** A submission was refused, and a cancel followed. The checker said that a disk had a change which no record had held.

**The cause.** The checker was wrong. The change was the call-off, which the record had. But for that kind of item the checker asked only whether a fault had drawn a cancel of the run, and these cancels came from the plan's earlier runs.

**The fix.** It asks whether a record has held a call-off of that run. That is stricter too, since a cancel that was only sent no longer excuses one.

**The test.** The case `call-off-follows-a-refusal` in `testing/simulator/cases`.

**The cost.** None.
