# What a fault costs, and the faults that cost far more

## The problem

A night with a fault every ten seconds should take 1.4 times as long as a calm one. That allows 2.9 s for each fault, however long the night is.
With 600 agents, calm nights also had recoveries that no fault explained.

## Where the seconds go

At `7c27b665`, on 100 machines of two cores, three nights met two power losses, a pause and a cut, each of 3 s. They took 14.2, 14.9 and 13.9 s, and calm ones 11.7, 10.1 and 10.5.
That is **1.33 times, and 2.7 s for each fault.** The twice that was measured before included power cuts on all machines, and small runs beside the nights.

| step | seconds | from |
|---|---|---|
| Work since the last cut whose manifest had reached the disks | 0.95 to 1.2 | The nights' times of cuts. It is half an interval, and the 0.55 s from a cut to its manifest |
| To notice | 0.45 to 0.56, and once 0.77 | The agents' logs |
| The claim, inventories, probes and manifests | 0.09 to 0.17 | The same |
| Loading | 0.16 to 0.33 | The nights' summaries |
| To regain the pace | Too little to see | GVT at the first cut after each recovery |
| A second restart, for the machine's return | None was made | One machine of 100 does not repay it |
| The rest: a machine fewer, and the repairs of the kept runs | About 0.7 | By difference, and within the nights' own spread |

So a plain loss was within the target already, and nothing here changes its cost. The largest part is the lost work. Cuts back to back would save 0.2 s of it, and cost a run 3% all the time.

But some faults cost several times as much. We looked for those with 10 and 20 real agents in network namespaces, and with 100 to 600 in the simulator, whose tasks took 20 ms.
The figures are single runs, from before the changes of the last section but one, and give the seconds from the fault to the beginning of the next epoch.

| fault | where | before | after |
|---|---|---|---|
| A power loss, a pause or a cut | Real, 20 agents | 0.6 to 0.7 | Not changed |
| The same on the coordinator's machine | Real, 20 | 0.8 to 1.1 | Not changed |
| A power loss, some seconds after another machine had paused for 2 s | Real, 10 | **3.1** | 0.5 |
| A computer with six agents is paused | Simulated, 600 | **2.4** | 0.7 to 0.8 |
| The coordinator loses its power | Simulated, 600 | **5.5** | 1.0 |
| The coordinator is cut off for 20 s, but reaches etcd | Simulated, 600 | **21.7** | 3.3 |
| One agent of six on a computer is paused for 0.6 s | Simulated, 600 | 0.7, and a needless recovery | No recovery |
| The same for 3 s | Simulated, 600 | 0.7 | **1.5** |
| A machine is cut off from half of the others, but not from the coordinator | Real, 20 | **4.9** | Not changed |

## One pause made every later loss dear

After a false alarm, every machine was allowed that pause and 0.75 s more, for 20 to 40 s. That suits three machines that pause in turn. Among faults of all kinds it adds up to 3 s to each loss.

| option | outcome |
|---|---|
| Lengthen only the timeout of the machine that paused | Not built. Machines that share a host pause in turn, and each would cost an alarm |
| Cap what all are allowed, at about a second | Not built. It still delays each loss, and no longer covers the pause |
| **Weigh the recent pauses against the recent losses** (`detector/lapses.rs`) | Built. All are allowed the pause that would have cost least over the last 40 s |

Half a loss is counted for those not yet seen. A whole one would have a large cluster forget a lone pause of little over a second. With none, the first loss after any pause would be as dear as before.
In the simulator's churn, pauses of 2 s take 1.20 times what the steady machines take alone, where [1.17 was recorded](churn.md).

## The roll call

Above 200 machines a loss is found by a roll call, whose answers were due in 0.3 s. Three things were wrong with it.

- **It learnt nothing until it had raised a false alarm.** Its allowance follows how late heartbeats are. But each round vouches for its members, so a heartbeat never seems late while polls go on. The delay of each answer now counts.
- **It took a crowded agent for a lost one.** One calm night lost four agents of 600 at its closing cut, and 8 s. Power and the network fail for a whole computer. So if another agent there has spoken since, the silent one has 0.9 s.
- **It found a lost computer's head, and not the rest,** whom only the head would have asked. The next enrolment then waited 2.4 s for them. They are now asked once the head is 0.1 s overdue, which also gives the evidence for the rule above.

The first roll call of a stall no longer asks heads about their siblings. That would be a hundred probes and five hundred pings at every cut.

## Deputies

Six hundred agents send a heartbeat every 0.75 s, so they waited three times as long for a silent coordinator. To hurry them all would have each stalled round send 600 requests to etcd.
Instead three agents on other computers keep a small cluster's pace. They bear what a roll call bears while rounds go on, and 1.7 s otherwise, since an enrolment keeps a coordinator busy.

## Links

[A link could break after its cut had healed](bugs/healed-cut-ends-a-later-epoch.md), and end the epoch that had taken the machine back.

Another calm night of 600 agents ended an epoch on a broken link, 5.4 s after all had begun to send their rows. A dial gave its handshake 5 s, and now gives it the 10 s that the listener allows.
That this was the cause is a guess from the times. [Siblings](siblings.md) now make far fewer such dials.

## Six hundred real agents

With the changes above, four calm nights of 600 agents on 100 machines had no recovery, and the slowest answer to a roll call that we saw took 0.37 s.
That proves less than it seems, since the allowance was then mostly 2 to 4 s. And a night with a fault every ten seconds took **58.8 s**, where the calm ones took 13 to 20.

| what it showed | what changed |
|---|---|
| **Each return of a computer restarted the run,** four times in all, at about 3 s each. Copies had to lie 300 places apart again, and a few lay 297 | Those few now get a third copy beside a pair that is far enough, from the epoch's start (`groups/mod.rs`). To waive the distance would have broken a promise. Up to one member in 24 may do so, since more would crowd the far pairs' disks |
| A roll call allowed 1.9 and 2.3 s, most likely three times a pause of the coordinator's own | A delay is now allowed half a second more at most |
| A new coordinator enrolled when only some of the agents had greeted it, found pieces missing, and lost 1.8 s | It waits a millisecond for each machine after the last arrival, where it waited 0.2 s |
| A pause during an enrolment was waited for, for 3.4 s | Nothing. There is no roll call then |
| The first three seconds after a loss went at a quarter of the pace or less. The critical path lay on the lost computer's neighbour in the list | Nothing. That machine takes the new copies of the kept runs, but we did not show that this is the cause |

Three nights then met five such faults, though none was on the coordinator's machine. They took **16.7, 30.5 and 16.3 s,** with one recovery for each fault and no other restart.
The two calm nights before them took 31.0 s, on fresh agents, and 17.5 s. Against calm nights of about 15 s that is 3.7 s for each fault, where it had been 9, so **600 agents still miss the 2.9 s.**
The three changes were not timed apart, and the new coordinator's wait was not tried there. Two faults struck within 4 s of a night's start, before its first checkpoint, and cost all its work.

## What is left

- **A partial cut costs 5 s:** 3 s until a link breaks, and 1.5 s for the next enrolment's probes to find the same. Probes after a shorter stall would cost 20,000 packets at each slow cut.
- **An idle machine among hundreds is missed only after 3 s,** and one that is loading after 2.4 s. A shorter wait would fall on the busiest seconds of an epoch.
- **A machine that finds itself starved ends its epoch as a failure,** which three of six calm runs of the tenfold city met. A planned restart would save the work since the last cut, but would wait for that machine to make one. It was not built.
- A pause of 0.4 s is still taken for a loss on up to 200 machines. The system's acknowledgements could tell a paused process from a lost machine, but to wait for it would make each long pause dearer.
