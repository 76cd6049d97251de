# Loans: a slow machine is relieved by a small move

## The problem

On 100 machines the balancer moved nothing, or nearly every LP. A row of the grid has one height, so one slow machine could be relieved only by a stand-in or a new grid.
In ordinary nights one machine held 2 to 7 s of the critical path. Ten times the city moved 22 to 45 million LPs, and 60% of its path waited for a core.

## What the machines' reports showed

These are from four ordinary nights and one of ten times the city, with the old planner.

- **Most unevenness passes.** In logarithms, a machine's share of busy time has a lasting spread of 0.08 to 0.13, and a passing one of 0.13 to 0.19. The passing part's correlation is 0.2 to 0.35 after 0.35 s, and in ordinary nights about 0.1 after a second.
  The best forecast of the next 1.5 s gives the recent capacity a weight of 0.3 to 0.45, and the remembered one the rest. Before, a surprise of over 0.25 was believed wholly and a lesser one not at all.
- **In the large city a move cost far more than its bytes.** Two moves of walls, of about 5% of the tiles, each cost about 3 s, and a new grid 7 s, in a night of 85 s. A worker with over 15% of its budget in
  speculation undid it before a tile came or went. The median worker there holds 205 MB of 512, so nearly all did: 2,102 retreats, and up to 63% of a period's events undone.
- **Planning took about 35 ms in each period** of the large city, by the cost model's timings, on the coordinator's machine, since a new grid was worked out in every period.

## The design

A slow machine lends whole cells to a few machines with room, and they go home when it recovers. `Reckoning` keeps each machine's time up to date as tiles change hands, with its links and its workers' neighbours charged as work.
A search takes the slowest machine, tries the three most promising takers and the fastest spare cell by cell, and keeps the best start of the best try. Loans replace the moving of walls and the stand-ins. A new grid is credited only with what loans cannot gain.

| question | options | choice |
|---|---|---|
| Which cells? | The hottest first; **the lightest first** | Level in the cost model. A hot cell has the most history, and soon cools |
| To which worker? | A slice of each to each; **a worker's cells to one worker** | By our count four new pairs of workers, and not 24. The other was not built |
| The objective | The slowest machine; **the mean of 16th powers, as before** | Powers of 10, 16 and 24 gave 11.15, 11.14 and 11.13 s in the cost model. What was missing was the small move |
| How many links? | 8; **11, with relays sending directly to 14** | Level in the cost model. Slow machines share a row of the grid, so their loans add up on each other |
| A hold of the run | None | A plan already went in waves |
| Swapping places; numbering a new grid so that tiles stay | Not built | A swap helps only where places differ, and new grids are now rare |

**A move undoes work only where it must.** A worker now retreats only if it lacks room for what may come, and what leaves is bounded tile by tile. By itself, with 2% of the tiles moved every 2 s between
four agents that held as much history as in the large city, on a crowded host:

| | seconds | core-seconds | retreats | undone |
|---|---|---|---|---|
| Before | 28.4, 37.4 | 219, 244 | 100, 144 | 12.4%, 13.8% |
| After | 25.6, 26.3 | 196, 202 | 0, 0 | 10.0%, 9.5% |

On 100 machines it was never timed without loans. With them the large city had 43 to 114 retreats.

## Three versions on 100 machines

The question for a cluster was whether a loan's links and its stall cost less than it gains, which no model of ours can say. The builds were of the dev profile, and took turns with the old planner. Every night had the right digests.
Like nights differ by a fifth, and the hosts were busy.

| | ordinary nights, s | old planner, s | ten times, s | old planner, s |
|---|---|---|---|---|
| `58affb5c`, with no new grids | 21.1 (first), 15.5, 12.6 | 14.9, 12.3, 15.6 | 97.4, with a recovery | 97.0 |
| `0131818b` | 21.8 (first), 17.6, 17.5, 15.0 | 15.4, 14.4, 14.0, 19.2 | | |
| The same, warier of slow machines and with no new grids | 16.1 (first), 17.2, 14.0, 16.9 | The same nights | 110.2 | |
| `72405d08` | 28.6 (first), 13.6, 11.5, 11.8 | 22.9 (first), 13.0, 16.2, 10.5 | 94.2 | 111.8, with a recovery |

**The first two gained nothing,** where the cost model had promised 6% on ordinary nights and over a quarter in the large city. They did even out the machines' busy time. Their traces showed these wrong guesses.

- **We took spares for ideal borrowers.** They are the machines whose cores get stolen, and look idle. One took 35 tiles and then held 4.7 s of the path. Now only a machine with 0.9 of the median capacity borrows.
- **We thought that a starved machine could keep a share in proportion.** Its cores go in bursts, and its neighbours wait however few tiles it has. Now the slowest seventh are discounted steeply, and at about half the usual speed
  a machine is emptied, at the deal too. That is a loss where a few machines are steadily half as fast, which we have not measured.
- **The meter flattered a machine with few tiles,** by crediting its workers with a fixed cost of 0.4 that the system and the agent really pay. In a grid it now credits what the workers spent besides events.
- **We charged a plan 30 ms, and it costs about 0.2 s.** A tile's history is run again at both ends, and the giver is the machine that all are waiting for. Five plans a night spent what they gained.
- **A whole worker's 13 tiles at once** were, we infer, more history than may travel, since ordinary nights had 20 to 90 retreats. A small plan's wave now has five.
- **Links were priced alike in every city.** In the large one a pair of workers swaps 28 frames a second, and not 130. Prices now follow the LPs that a machine holds.

The third version had a plain mistake. It reckoned the time to move a starved machine's tiles by that machine's discounted worth, at 10 to 30 s. So in its first night two machines were emptied only after 14 s, and
the run then went about five times as fast. `88f97155` mends that.

## What it gained

These are of `72405d08`, in turn with the old planner, which also still retreated at moves.

| | loans | old planner |
|---|---|---|
| Four busy loops on three or four machines from 3 s on: seconds | 15.0, 16.3, 14.0 | 18.7, 15.7, 15.6 |
| Core-seconds | 1,000, 991, 927 | 1,153, 1,051, 1,010 |
| LPs moved | 0.15M, 0.79M, 0.23M | 2.2M, 2.1M, 2.3M |
| Ten times the city, one night each: seconds | 94.2 | 111.8 |
| Core-seconds | 8,964 | 9,750 |
| LPs moved | 2.3M | 43.3M |

So a plan's cost now follows what it corrects, but the gain in time is about a tenth, and three pairs do not prove that. The large city's control also lost an epoch, and other nights of the old planner took 97 s.
**Ten times the city took 2.1 times its core-seconds for each core, which misses the target of 1.4.** Calm ordinary nights are level.

Three things changed after those trials, by the cost model alone: a machine is discounted from 0.75 of the median and not 0.65, a plan looks 2 s ahead and not 1.2, and a fast spare is tried as the taker of a whole place.

[The final nights](speed-at-the-limits.md#the-targets) have those changes, with the other work of that time.

The cost model's steady, unequal machines are a case that the old planner suits better, since that model charges a new grid almost nothing. A first run there gains about 1.2 times, where it gained 1.25.

## What stands in the way

- Evenness alone cannot reach 1.4. In the large city the cores were busy for 54 s each with the tunnels, against a target of 61 s.
- What is left on the path is mostly machines that turn slow for a few seconds. A plan in the large city takes up to 2 s there, so it cannot follow them.
  The cure would be a move that costs the giver nothing, such as a borrower that starts from the copy in the last checkpoint. That is not built.
- Moves that are still waiting after a second go at once, which may be what causes the remaining retreats.
- An emptied machine still answers every poll, and so still delays GVT.
- Loans are forgotten at the end of an epoch, though the tiles may stay where they are.
