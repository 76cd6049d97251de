# Two ways in which news of a deletion came late

The coordinator knows the disks only from heartbeats. The simulator found one heartbeat that said too much, and one that said too little.

## A heartbeat from a disk that was gone

In seed 22015993 a one-way split held back a machine's heartbeats for half a minute, and its disk was wiped meanwhile. When the split
ended they all arrived, and the coordinator confirmed a deletion that only its own disk had. Any command that needs no epoch could be
confirmed in the same way. The case `late-heartbeat-of-a-wiped-disk` failed in four of its first eight attempts.

| option | verdict |
|---|---|
| Put the sender's time in each heartbeat | No two clocks need agree, so the coordinator could not tell its age |
| Ask each disk afresh for each command | It is right, but is a new exchange with its own retries |
| **Have each heartbeat echo the coordinator's last one** | Chosen. A disk counts only if its echo is from after the command came, so it held the file at some moment while the client waited |

A new deletion waits no longer for this, since the heartbeat that orders it is the one that is echoed. A repeated command waits for up to two
heartbeats, which is half a second. Both figures are by reasoning, and were not timed.

## A tombstone that was waiting for a hung disk

Seed 23936 once listed a deleted run, and stopped doing so after a change of timing. Its narration was enough to write the case
`tombstone-waits-for-a-hung-disk` by hand, which failed in two of its first eight attempts. A machine was told of a deletion while its disk
hung. The other two disks were wiped, and the record was lost. The new record found the run on the hung disk, and other agents listed it for the rest of the
minute, although an agent that was heard all along knew that it was deleted. The check fired only when the write landed.

Heartbeats now name the tombstones that are not yet written. The coordinator enters these in the record, but does not count them
towards a confirmation. That is safe, because an agent is told only of a deletion that the register has held.

## A second reading of the tests

The [rule on copies](repair.md) changed several tests. Someone who had not written those changes asked whether each is as strict as before.

| change | verdict | what was done |
|---|---|---|
| An agent that keeps restarting is a true cause of a stop for repeated failures | It is no excuse in principle. Only the new fault can bring it about, and the stop is still false if the sound machines could go on. But it applied from the first death, and one restart is not a repeated failure | It now applies from the second death |
| The simulated disk forgets its checks when its agent starts | As strict. The real disk does the same, and has its own test of that. Unseen decay now counts as lost from the start of the agent, which is sooner | Nothing |
| The check of repeated log lines looks for "a saved file is", and not "unreadable" | As strict. The protocol no longer writes the old line, and the new one reports the same damage | Nothing |
| The tests of format 0 expect a refusal | A promise was withdrawn, and [formats.md](../docs/reference/formats.md#what-can-be-done-with-version-0) says so. The tests demand the refusal by name, and untouched files. But the sample of a format 0 record had displaced a record of mere garbage | Nothing, since `be8da96` had already put the garbage back |
| The run in the test of a zone's outage was made longer | It reaches its case now, and asserts so. But the first workload was dropped | Both workloads are run |
| The wait before the faults in the test of forty runs was cut from 600 s to 150 s | The first test was wrong: the simulator calls any 240 s without progress stuck, and we saw it do so. Nothing showed that 150 s is enough for all forty to finish | The test asserts that it is |
| A manifest counts on any disk, and not only on the holders of its scenario | Weaker | The holders are demanded again, unless no copy of the scenario is left |

With these changes, 25,000 fresh seeds from 24,000,000 passed at `4064f5a`. The planted bugs `believe-a-late-heartbeat`,
`hide-an-unwritten-tombstone` and `follow-a-restarting-coordinator` are each caught.
