# Migration

## The problem

Tiles must move while events for them are in flight, with no pause, and with nothing lost or doubled.

## The protocol

Moves ride on the GVT poll, so every worker sees the same changes in the same order, and the round number is the version
of the ownership table. On a poll a worker updates its table and sends off each tile that now belongs elsewhere, whole:
state, pending events, orphaned anti-messages, rows, faults, sums and meter. The roads are built again on arrival, and usually
[the history](#making-a-move-cheap) too.

An event goes into its tile if the tile is here, is held if the tile is on its way here, and otherwise goes to the owner
by this worker's table. Nothing is acknowledged. An anti-message is its event's content, so the two cancel in whichever
order and by whichever route they come. A tile that arrives after it has been given away again is passed on, unless its
sender was a round ahead.

| option | why not |
|---|---|
| Roll the tile back to GVT and send only committed state | Smaller, but every move would start a chain of corrections, and those are the critical path ([pacing.md](pacing.md)) |
| Hand over in two phases, with the neighbours' consent | More round trips, and more states to recover from |
| Let a tile that is in transit make its cut on arrival | A checkpoint would then have late pieces |

Those three were not built. Instead of the last, **a cut waits until every tile is home**, which the reports show by
count, and new moves wait while a cut is due. That costs a round or two every few seconds.

## The wrong guess

We let one poll carry both a cut and moves, reasoning that each worker cuts before it ships. But a tile can overtake the
poll: its new owner receives it, then gets the poll, and cuts it a second time. It happened in about one run in ten with
checkpoints 50 ms apart. The audit refused every such checkpoint, so no result was ever wrong. Fixed in 6f219b7.

## The audit

Each tile sums fingerprints of the events that it executed and of those that they sent, and rollback subtracts them. At a
cut, over all tiles, sent must equal committed plus pending, and every tile must be listed once. The sum of the committed
is also the run's event digest, so the audit costs one more hash for each event. `testing/simulator` drops and doubles forwarded
events and drops an anti-message, and sees each caught.

## Making a move cheap

On 100 machines a move stalled the run for about 200 ms, so walls could not follow the rush. They would move a tenth of the tiles every five virtual minutes, which is 57,000 moves a night.

### Where the cost was

`move_cost`, for a tile of 256 intersections at the peak, with steps of 14 s. These are single runs of the development build, on one core of a busy 2.8 GHz Xeon.

| GVT lags by, steps | kB sent before | now | us to encode before | now | us to decode before | now |
|---|---|---|---|---|---|---|
| 0 | 40 | 35 | 88 | 93 | 421 | 374 |
| 4, as on one machine | 136 | 45 | 317 | 184 | 562 | 597 |
| 16, about as on a cluster | 448 | **69** | 1,530 | 408 | 1,181 | 1,090 |
| 32 | 777 | 104 | 3,557 | 754 | 2,207 | 2,351 |

Constants were never sent, and to build a tile anew takes 330 to 420 us of the decoding. Forwarding is small: 7 events for each tile. **History was nine tenths of the bytes,** at 78 an event.
That is why the leaders were held before a large move, and again until it had landed, which took about four rounds of 50 ms. We did not time the fetching of a study's plans, which is still charged eight times over.

**The roofline.** The state is 103 kB, which one core copies in 12 us, and 35 kB on the wire, which is 0.3 ms at 1 Gbit/s. The new owner must also come by the history of about 5,300 events. To copy that from
cold memory takes 125 us at each end and 3.3 ms on the wire. To run those events takes about 0.4 ms at the best rate that any kernel of ours has had. With the constants the floor is about 0.8 ms, and we are at 1.5.
A tenth of the tiles is 8 for each machine of two cores: 6 ms of both, and 0.55 MB in place of 3.6. A night's 57,000 moves would take about 85 core-seconds and 4 GB, in place of 155 and 26 GB.

### The options

| option | finding |
|---|---|
| Send the state ahead while the tile runs | Not built. State is a tenth of the bytes, and history is replaced as fast as it could be sent |
| Pack the history better | By our count 78 bytes become 58. The hash of what an event sent does not compress |
| Leave old history behind, and recall it for a deep straggler | Not built. Four or five steps must still go, which is 136 kB, and tiles in jams would often need the rest |
| Roll back to GVT first | An undone event costs about 600 ns, so 3 ms, and its anti-messages start corrections |
| Send the state at GVT and every event since, and run them again | By our count 2.3 times fewer bytes |
| **The same, naming an event by its sender** | Chosen. It takes about 6 bytes an event |
| Leave committed rows behind | They are about a tenth of the state. Not built |

Events do not name their senders, and to record that would tax every event for the few that move. But the history keeps the sum of the fingerprints that each event sent, for the audit.
Where it sent just one, that sum is its fingerprint, and a small table finds the pair. Pending events are named in the same way. A replay that went otherwise would fail the next audit.
That was wrong, since two events can share a fingerprint. [They are now compared by their bytes](audit-hash.md).

Replay runs handlers while a tile is decoded, and the fuzzer soon made one panic. So a moving tile carries a checksum, which is checked first.

Replay is wrong for dear events, such as a study's searches, and for bursts, whose messages the new owner has no room for. Those tiles' history is still copied, from GVT on.

### Holding, at once, or in waves

`moves.py` with 24 agents of one core and two workers each, on 500,000 intersections and an idle AMD EPYC, with rounds slowed to 30 ms as on a cluster. The builds took turns, three times each. The old one was `a486cc27`,
patched so that churn is held as a plan was, and the new one `fb262dee`. The stall is the median over a run's moves.

| share moved each second | | run, s | stall, ms | worst stall, ms | frames, GB |
|---|---|---|---|---|---|
| None | Old | 8.45, 7.79, 7.46 | 76, 63, 74 | 86 | 1.04 |
| | New | 8.01, 7.68, 7.50 | 69, 69, 55 | 80 | 1.04 |
| 2%, which was never held | Old | 9.39, 9.00, 8.73 | 66, 62, 65 | 79 | 1.16 |
| | Script | 9.13, 8.83, 8.71 | 57, 60, 54 | 74 | 1.07 |
| 10% | Old, held | 10.14, 8.90, 9.05 | 82, 78, 79 | 116 | 1.30 |
| | Script, at once | 9.86, 8.87, 8.71 | 73, 66, 67 | 110 | 1.20 |
| All | Old, held | 11.26, 9.76, 10.55 | 116, 150, 172 | 254 | 3.69 |
| | Script, at once | 14.72, 13.45, 14.56 | 191, 289, 279 | 793 | 3.37 |
| | **Script, in waves** | 10.83, 9.83, 9.82 | 62, 58, 55 | 63 | 2.24 |

The last row's moves ran into each other, so its stalls are of only one or two moves a run.

**Our wrong guess** was that small tiles could all go at once. With nobody held, a million events were forwarded, 8% of the work was undone, and the run was far slower than with holding. Waves mend that.

A move of every tile still costs the run 0.27 to 0.31 s, against 0.22 to 0.34 before. Here the cores are full and bytes are cheap, so only processor time counts, and holding had made the history short.
So the grid's charge for settling stays. We tried lowering its charge for any plan from 100 ms to 20, and on paper unequal machines with a tenth slowed then gained only 1.45 times, where the test demands 1.5,
and slow spares were taken back. Presumably each cheap move of walls shortens the life that is expected of the next plan, so that a new grid no longer seems to pay. That charge stays too, until walls are planned otherwise.

The benchmark has a flaw. Churn sends tiles to strangers, and that alone slows the rest of the run by a second. So the cost of a tenth shows only against that of 2%: the clock lost 6 to 30 ms more
in the 0.4 s around a move, where it had lost 36 to 83 more. That is near the aim of 20 ms, and too noisy to say that it is met. Loopback also has no latency, and we have not measured a real cluster.
