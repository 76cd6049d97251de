# Detecting failures

## One answer to everything

A dead worker, a broken channel, a silent machine, a damaged file, a full disk and a failed audit all end the epoch. The
next one finds out who is there and what they hold. Replacing only the failed worker would lose less work, but its
neighbours have executed events that it may never send again, and finding those needs dependency tracking on every event.
With a checkpoint every 3 s, going back costs less than that would.

Workers are fresh processes in each epoch. They start in tens of milliseconds, and nothing can be left over.

## Who notices what

| failure | noticed by | after |
|---|---|---|
| A worker exits, or a channel breaks | Its agent, or the other worker | At once |
| A worker is frozen | Its agent, from an unanswered poll | `--worker-timeout`, 10 s |
| A machine is lost, frozen or cut off | The coordinator, from heartbeats | 1.5 s |
| Two machines cannot reach each other | A probe, set off by a 2 s stall | About 4 to 5 s |
| The coordinator is lost | Any agent: no pulse for 0.7 s, then no change in the record for 1 s | About 2 s |
| A stall with no cause found | The coordinator | 40 s |

Timeouts grow with each failure in a row, so that a slow model or an overloaded machine costs time and not the run.

etcd's leases were not used: the shortest is 2 s, and they would tell us only who can reach etcd. Constant pings between
all pairs were not used either, since that is 10,000 packets a round at 100 machines. Pairs are probed when an epoch
begins, when something stalls, and before a machine is let back in.

## False alarms

On one busy cluster, a healthy machine was silent for 1.5 s once in about six minutes of running. It was dropped, and
was back in 2.4 s later; the two epochs cost about 4 s. A longer timeout would add to every real loss, so we kept it.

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

"Recent" is 30 s. So nothing changes until a heartbeat is a second late, and after that a real loss takes up to 3 s longer
to notice. This has been tried in the simulator and on one machine, and its cost on a noisy cluster is not measured.

## Joining

A machine joins through a new epoch, begun just after a checkpoint is published. That costs the work done while the
checkpoint was being saved, and spares us a protocol for changing the GVT tree in mid-round.
