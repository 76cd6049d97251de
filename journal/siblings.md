# Several agents on one computer

With six agents on each of 100 two-core machines, and one worker for each agent, the main job took 3.6 times as long as with one agent on each. The target was 1.3 times.
Each agent had a relay of its own, with one worker and so nothing to batch, and the machines sent six times the packets. The hosts were listed port by port, so a computer's agents were 100 apart, and were dealt tiles as six machines.
Every agent also sent rows to every maker, and five receipts to the coordinator for each checkpoint.

## What was chosen

A computer's agents are *siblings*. They follow each other among an epoch's members, and the first is their *head*.

- They share the head's segment and relay, so their workers batch together and take turns.
- Only heads are in the upper tree of polls, and send rows to other computers. At first only they made parts, which [filled their disks](bugs/heads-disks-take-all-results.md). A head gathers its siblings' receipts, and passes their ratings on.
- Heartbeats, inventories and state pieces do not pass through the head. So a paused head silences nobody else, and the detector did not have to change.
- A computer keeps its number of workers when it loses an agent, and the siblings take over that agent's tiles. Otherwise one machine of five workers among machines of six has every machine use five.

## Measured

On the 100 machines, with two copies. Their hosts drift, and these were not strictly alternated, so the ratio is rough. Every night had the pinned digest.

| | seconds | core-seconds |
|---|---|---|
| Before, release build | 51.2, 33.5, each with a needless recovery | 2,575, 1,663 |
| Siblings (`ecb7b070`), dev build | 23.3, 15.2, 19.4, with no recovery | 1,277, 1,048, 1,087 |
| One agent on each, dev build, just before those | 22.6, 17.5, 16.0, 12.1 | 1,223, 1,096, 1,008, 942 |
| Siblings, later, with a new detector | 20.2, 17.0, 14.2, 12.8 | |
| One agent on each, just before those | 15.4, 14.4, 14.0, 19.2 | 1,056, 1,000, 964, 1,084 |

The first night of fresh agents is always the slowest, and the last row's agents were not fresh.

On one machine, ten network namespaces shared eight busy cores, with 60 workers, 280,000 intersections and no balancer. The three were run in turn, three times, and gave one digest.

| | packets between computers | agents' core-seconds | seconds |
|---|---|---|---|
| Six agents each, before | 329,000, 313,000, 310,000 | 53, 47, 46 | 16.6, 13.0, 14.5 |
| Six siblings each | 207,000, 199,000, 206,000 | 40, 35, 36 | 15.3, 11.0, 12.5 |
| One agent each | 168,000, 174,000, 172,000 | 18, 15, 18 | 11.2, 7.4, 8.8 |

The parts were timed alone only in a prototype, in a like setting. The shared relay took the packets from 153,000 to 93,000, and the core-seconds from 32 to 23. Polls, rows and receipts through heads gained no time alone,
and together took the packets on to 68,000. Putting siblings side by side, with nothing else, gained nothing.

Two further costs grew with the number of agents. Neither change has been timed alone on the 100 machines.

- **Gossip.** Every host asked another about etcd's voters once a second, with a TLS handshake each time. With six idle agents that took about 20 ms of each computer's second. A host that does not vote now asks up to five times as seldom among hundreds.
  Changes are sent straight to every living host anyway, so only one that was cut off learns later, by up to four seconds.
- **New groups of copies.** In a list that goes port by port, the host half the list away is a sibling, so each of 300 groups was grown by weighing all 600 machines. That held up a run's start by 0.3 to 0.85 s.
  The same choices now take about half the time in the simulator's profile.

## Proving that a computer is shared

| option | |
|---|---|
| Compare the boot id, the cores, the control group and the namespaces | Clones of a virtual machine can agree in all of them. The prototype did this, and every epoch would then have failed |
| The same, and fall back once an epoch has failed | It costs each such cluster a recovery, and then loses the true siblings too |
| A file with a random number | It can be cloned with the disk, and is left behind |
| **A socket with a name and no file, which gives out a random number and itself** | Agents with one number have really passed a file. All of them keep the socket open, so the number outlives any one, and a paused one blocks nobody |

Anyone on the computer can call at such a socket, so both ends first prove that they have the cluster's key. An agent looks for its computer in the background, and has no siblings until it has found it.

In the prototype, whichever agent came first offered the segment, under a name made from the epoch. Another user could have taken that name. Any sibling that left also stopped the relay, for which the head was blamed.
Now the head lends the segment, at a name made from its own random incarnation, and makes it for whoever asks first. Only the head can stop the relay.

## Not chosen

- **One agent runs all of a computer's workers, and the rest stand by.** That would cost exactly what one agent does. But it is not 600 agents at work, and five disks in six would stay empty. It was not built.
- **Siblings in a cluster that is wholly on one computer.** It would be faster there too. But such a cluster is a rehearsal, whose user wants to see the links work and fail, and this project's own tests are of that kind. One agent, or a local run, is the fast way on one computer.
- **One state piece and one manifest for each computer.** Tidying, repair and recovery all rely on each member having the manifest. It was not built.

## Wrong guesses

- Loading seemed to take a second longer with 600 agents, and the scenario's way down to 600 disks was the suspect. The logs showed every worker ready within 0.3 to 0.7 s. The rest was the coordinator choosing groups.
- Some runs on one machine had three times the frames. The rig had let an agent read an empty boot id, so one computer had five siblings and a stranger. One uneven machine is enough to spoil the pattern of all.

## What is left

Agents still use 260 to 300 core-seconds where 100 use about 170, and a round takes 70 to 100 ms where it took 47. Each sibling is woken for every poll, and syncs and tidies every manifest.
The siblings of a study each hold their own road graph. Agents in control groups of their own, as separate systemd units are, do not count as siblings, since each may have a quota.
