# Leaving out a sick machine

## The problem

A machine was a member for as long as its agent answered. With one machine's workers dying as they started, the run stopped
beside four healthy machines. A worker that ran 2% of the time made it 50 times slower, since every round of GVT waits for
everyone, however few tiles they have. A disk that hung was let back in for ever, for 2 s of work in every 122.

## Whose fault is it?

The model can cause each of these symptoms too, with an event that aborts the process or takes a minute. Evicting the machine
then only moves the trouble to the next one, until none is left.

| the judge | for | against |
|---|---|---|
| The coordinator counts failures for each machine | Simple | It learns whose fault it was only by evicting, and forgets all when it is replaced. Letting a machine back is a gamble with the run |
| **The machine tries a worker that has no model** | The model cannot affect it, the verdict outlives coordinators, and the same trial serves to let the machine back at no cost to the run | It misses workers that die only under load |

Only the second was built. A *trial* keeps a core busy for 0.25 s. It fails if the process dies, or if it gets under a tenth of a
core (less where workers crowd the cores). To return takes a fifth. Four busy loops on two cores leave it more than either, so such a
machine is left to the balancer.

For what trials miss, a machine whose workers fail three times in quick succession becomes a *suspect*. One suspect is left out,
as an experiment. If a second appears before the next checkpoint, the fault has followed the tiles, and both are used again.

## What starts a test

| sign | seen by | then |
|---|---|---|
| A worker dies | Its agent | A trial, which need only survive |
| A worker is silent for 0.2 s | Its agent | Two looks at `/proc`, 0.6 s apart. If it is neither asleep nor using a core, the epoch ends, and there is a trial |
| A machine reports at least 30 ms after its fellows, for over 40% of the time | Its parent in the tree, and so the coordinator | A trial, and the two looks. A worker that was awaited and had under 5% of its share is restarted |
| A recovery begins, and the last trial died at least 3 s ago | Its agent | Another trial, since the run may need the machine |
| The agent's own ticks come late as often | Itself | A trial. Nobody else can see this of the coordinator |
| No write has finished for 2 s, plus 0.1 s for each megabyte waiting | Its agent | It is sick at once. A disk that goes on by itself within 8 s is allowed longer from then on |

A small share of a core counts only against a machine that lags behind the others. On a cluster that is overloaded as a whole,
every worker has a small share, and restarts would only make that worse.

## Who stays

`coordinator/triage.rs` decides. As many machines stay as there are copies, and all of them once the run has lacked memory. If half of
them are slow, all the slow ones stay. A machine that is left out still hands over its pieces, but is waited for only 0.2 s unless the
run has been found short of something. A coordinator whose own machine is starved, or whose disk hangs, gives up office.

[failure-detection.md](failure-detection.md) has what each fault costs.

## What went wrong

- Whether a worker was awaited was at first sampled at the agent's ticks, every 50 ms. A worker that woke every 100 ms fell into step
  with them, and in one simulated run of ten it cost 31 s. The waits are now timed exactly.
- Tests, like debuggers, stop workers on purpose and set a long `--worker-timeout`, and their workers were now replaced. So with a
  timeout of a minute or more, an agent did not look at `/proc`. That is [now a switch of its own](bugs/long-timeout-hides-stopped-workers.md).
- A recovery that needed a hung machine went on waiting for it after a healthy one had come back, and then stopped the run (seeds 1370 and 1823).
  It now starts again when a healthy machine is to be had.
