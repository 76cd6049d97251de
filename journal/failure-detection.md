# Detecting failures

## One answer to everything

A dead worker, a broken channel, a silent machine, a damaged file, a full disk and a failed audit all end the epoch. The
next one finds out who is there and what they hold. Replacing only the failed worker would lose less work, but its
neighbours have executed events that it may never send again, and finding those needs dependency tracking on every event.
With a checkpoint every second, going back costs less than that would.

Workers are fresh processes in each epoch, so nothing can be left over. Keeping them was considered and not built. In the
simulator a join, which is nothing but a restart, costs 0.2 s. A killed worker costs 0.6 s on average, so the work since the
last checkpoint is most of it, and keeping workers would not save that.

## Who notices what

| failure | noticed by | after |
|---|---|---|
| A worker exits, or a channel breaks | Its agent, or the other machine's | At once |
| A worker is stopped | Its agent, which sees that it uses no core | 0.9 s |
| A worker is silent, but computing or asleep | Its agent | `--worker-timeout`, 10 s |
| A machine in an epoch is lost, frozen or cut off | The coordinator | 0.4 s |
| Any other machine | The coordinator | 1.5 s |
| Two machines cannot reach each other | A probe, set off by a 2 s stall | About 4 to 5 s |
| The coordinator is lost in an epoch | Any agent: no word for 0.25 s, then no answer in the record for 0.3 s | About 0.7 s |
| A machine is sick | [Itself](eviction.md) | 0.2 to 2.4 s |
| A stall with no cause found | The coordinator | 40 s |

Timeouts grow with each failure in a row, so that a slow model or an overloaded machine costs time and not the run.

etcd's leases were not used: the shortest is 2 s, and they would tell us only who can reach etcd. Constant pings between
all pairs were not used either, since that is 10,000 packets a round at 100 machines. Pairs are probed when an epoch
begins, when something stalls, and before a machine is let back in.

## From 1.5 s to 0.4 s

Destroying a machine at the peak of the main job cost 3.1 s, and the coordinator's 4.5 s. Half of that was waiting.

Heartbeats every 100 ms would have been simplest, but that is 12,000 packets a second for the coordinator of 600 machines.
A finished round of GVT already proves that every member is alive, and a poll proves the same of the coordinator. So an
agent hurries its heartbeats only when the polls stop, which is just when the others want to know. That is a probe which starts at
once and which nobody has to send.

Three waits that hid behind the long timeout had to go too.

- If an epoch began before the dead machine was given up, all the others probed it for 1.5 s. Now the probe is cut short.
- A new coordinator waited a second for any host that had died earlier. Now it waits 0.2 s, and late ones join.
- The first coordinator was one of etcd's hosts as often as not, and losing it could take two elections in a row. Those hosts now
  leave a vacancy to others for 0.4 s. etcd's own election timeout was 0.4 s already, and is unchanged.

Only the first challenge is hurried. Once one has been answered, the challenger is merely cut off, and short waits would
only give it chances to unseat a coordinator that works.

Quicker epochs also failed quicker. One power cut broke links one by one, ten epochs ended in 8 s, and the run gave up (seed 1983).
Failures within a second now count as one.

## What a fault costs

The simulator's figures are the mean and worst of ten runs on seven machines, with a checkpoint every second
(`cargo test -p tidewarp-simulator --test sim costs -- --nocapture`). Its workers load in 30 ms, which flatters them. The
real ones are single runs of `benchmarks/failures/run.py`, with seven agents on three cores of an overloaded machine, and may be
a second out.

| fault | simulated, s | new epoch after, s | real cost, s | aim, s |
|---|---|---|---|---|
| A machine destroyed | 0.7, 1.4 | 0.7 | 1.7 | 2 |
| The coordinator's | 1.0, 1.6 | 0.7 | 2.5 | 2 |
| A worker killed | 0.6, 1.2 | 0.1 | 1.4 | 1.5 |
| A worker stopped | 1.5, 2.0 | 0.9 | 2.1 | 3 |
| A worker runs 2% of the time | 1.5, 1.7 | 1.1 | 1.0 | 5 |
| A whole machine does | 2.0, 2.4 | 1.4 | 1.8 | 5 |
| A machine's workers die as they start | 0.4, 1.1 | 0.2 | 1.3 | 5 |
| Its disk hangs | 3.6, 4.0 | 2.4 | 3.5 | 5 |
| A machine joins | 0.2, 0.4 | | not measured cleanly | 1 |

On 100 two-core machines, with only the quicker detection, one machine was destroyed at the peak of the main job. It was given up
within 0.4 s of its last receipt, and the next epoch began 0.3 s later. But loading then took 1.05 s, against 0.5 s at the start of the run, and the run went at half speed for 3 s, so the aim of 2 s was
**missed**. Two causes have since been removed, and the gain is not measured: the repair of earlier runs began at the same moment, and the
first cut came as soon as the tiles were loaded. In 20 other nights there, no machine was taken for lost.

## False alarms

On one busy cluster, a healthy machine was silent for 1.5 s once in about six minutes of running. It was dropped, and
was back in 2.4 s later; the two epochs cost about 4 s. A longer timeout would add to every real loss.

With 0.4 s, one timeout for all would let the worst machine slow the detection of every other. So each is allowed twice its own
longest recent lateness, or the coordinator's, and four times that of the median machine, if that is long enough to suggest lost packets. Three times was
tried first, as a packet that is lost twice is three times as late. With 20 ms of delay and 1% loss, that raised a false
alarm in five simulated runs of ten, and four times does in one. A machine that loses a quarter of its time, in pauses of up to 0.2 s, raises none in the simulator.
The first long pause of a machine that had been prompt is still a false alarm, and `--machine-timeout` is there for clusters where
that is common.

### On a slow network

The simulator's slow network takes 250 ms, and now and then 2.6 s. Under it some runs saved nothing for 40 s. At first the
referee was taught to excuse that, on the guess that everyone simply went at the slow machine's pace (`d4038dc`). A review
replayed the seeds, and found false alarms ending one epoch after another: every checkpoint put the timeout back to 1.5 s,
and a probe's timeout never grew at all. The excuse is gone, and probes and heartbeats share `Roster::timeout`.

| the timeout | seeds that failed, of those with a slow network |
|---|---|
| Grows only with failures in a row | 5 of 20,746 stalled |
| Also with each false alarm after the first | 1 of 28,929 stalled |
| 1.5 times the longest recent harmless silence, with twice that to join an epoch | 1 of 28,929 waited out its patience and stopped |
| **The same for silences under 3 s only, with 1.5 s more to join** | 0 of 28,929 |

That rule now serves probes and machines at rest, and caps the rule above. "Recent" is 20 to 40 s. So nothing changes until a heartbeat is a second late, and after that a real loss takes up to 3 s longer
to notice. This has been tried in the simulator and on one machine, and its cost on a noisy cluster is not measured.

## Joining

A machine joins through a new epoch, begun just after a checkpoint is published. That costs the work done while the
checkpoint was being saved, and spares us a protocol for changing the GVT tree in mid-round.
