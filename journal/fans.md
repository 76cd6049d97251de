# How do forty million trips search in a minute?

## The problem

The first replanning of the main job's city took 8,150 core-seconds, and later ones 2,200. Landmarks at the edge of the map are poor bounds for a trip of fifty links,
so a search settled 900 intersections. On eleven machines of 8 cores, two iterations took 393 s with the machines busy for a third of that.

## Fans

An origin has 20 trips, too few to repay a tree. But 64 neighbouring origins have 1,280, and their trees grow in nearly the same order. So one sweep with 64 lanes of 16 bits
finds all their times on empty roads, at 65 ns for each intersection. Those bound a search *backwards* from each destination exactly. That search cannot know when a link is entered. It
guesses from the time on empty roads and the trip's own delay, and the route is then timed forwards by the true clock. The gap is still measured by exact searches.

These trials replanned one tile in 100, or in 50, of a tenth of the city, on one core of a busy machine, once each.

| | first replanning | second | share of the exact searches' savings |
|---|---|---|---|
| Landmarks | 4.1 s | 2.1 s | 1 |
| **Fans** | 2.0 | 1.3 | 99.8% and 99.9% |
| Bounds inflated by 1/64, 1/32 or 1/12 | No gain beyond the noise | | 99.7%, 99.6% and 99.1% in the second |
| **By 1/16** | A fifth fewer samples in the searches | | 99.6% and 99.3% |
| Trips of over 25 minutes search by landmarks, so that sweeps are shorter | 3.4 | 2.0 | |

| not built | why not |
|---|---|
| Sweeps from destinations, with an exact search forwards | Every trip would travel to its destination's tile and back |
| A lane for each trip, with true times | 64 trips that leave together gain about threefold (by arithmetic) |
| A contraction hierarchy | [It suits a grid badly](router.md) |

**A wrong guess.** The first version kept one sweep in each worker, and counted on a tile's events running together. The kernel turns to another tile after a few milliseconds, so nearly every origin swept
again, and the whole was slower than before. A tile's first event now searches for all of it.

## The rest of an iteration

- **Following a route** took 20 ns a link, since each link waits for the memory of the one before. A replanning did it twice for each trip, and an admission five times for each proposal. Sixteen routes now
  take turns, which costs a quarter less each time, and a desk follows each once.
- **Desks** had ranges of origins, which in the city are bands five blocks high and 1,400 long, with very unequal numbers of trips. They now have compact districts with equal numbers of proposals.
- **Desks take three turns,** so that an admission has checkpoints. With eight, the first admission took 76 s on 88 cores: a worker may lead its neighbours by only two or three steps, so each turn waited for the slowest desk of an earlier one.
  Plans are written thousands of ticks later, since idle workers wrote them on a guess and undid them for each ruling.
- **The tiles of these runs** are dealt by the golden ratio, since neighbours share nothing but their cost.
- **Shelved arrays have huge pages.** A chase of pointers through 256 MiB of shared memory took 36 ns a step with them, and 60 without.
- **A holder** sends a part that is wanted whole as it is. It used to pack its rows again for each machine.

## At full size

The question for 100 machines was whether the city converges, since smaller ones do so in three iterations. It did not, [until choice was made sparing](sparing-choice.md).

| iteration | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| gap | 22.5% | 6.0% | 11.0% | 8.5% | 3.6% | 1.7% | 1.5% | 4.0% |
| loading, s | 21 | 43 | 41 | 46 | 49 | 39 | 50 | 58 |
| replanning, s | 46 | 26 | 24 | 25 | 28 | 22 | 25 | 27 |
| admission, s | 25 | 7 | 6 | 5 | 7 | 7 | 6 | 6 |
| ends after, s | 99 | 175 | 246 | 323 | 406 | 475 | 555 | 647 |

The first two replannings took 46 and 26 s, where other machines had taken 100 and 44, and the admissions 25 and 7 for 43 and 22. The changes were not timed apart there.
On the one machine that was profiled, the first replanning's events took 25 core-seconds, which makes about 2,500 in all. That machine then waited 16 s for slower ones, and had waited 6 s for their landmarks.
Its cores were under half busy in loadings, which are now most of an iteration.

| iteration | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|
| step before it | 20 | 20 | 20 | 10 | 10.5 | 20 | 20 | 20 | 5 | 5 |
| gap, % | 6.0 | 11.0 | 8.5 | 3.6 | 1.7 | 1.5 | 4.0 | 6.9 | 3.2 | 4.1 |
| forced releases, thousands | 102 | 203 | 180 | 53 | 8 | 3 | 64 | 173 | | 76 |
| unfinished, thousands | 90 | 325 | 220 | 69 | 21 | 11 | 81 | 175 | 59 | 121 |

The gap follows the forced releases: parts of the city lock up in some loadings and not in others. **A wrong guess** was that the step alone does that. It was set to 5 by hand for the last two, and the gap still rose,
so the schedule is as it was. A queue for each turn has not been tried. The command was killed in iteration 9, and three machines lost power a minute apart after that, at the cost of one recovery each.
The eleven iterations took 909 s and 53,600 core-seconds.

## Chicago Regional has an equilibrium

Over two hours, its default study locks up four times and is then given extra storage. It was at 3.5% after 16 iterations, with the earlier desks, when it was stopped.
One run with a schedule that was set by hand **converged in 61 iterations, at 0.98% and 454,443 vehicle-hours**, with every trip finished.

| iterations | storage | step | last gap | turns at forks |
|---|---|---|---|---|
| 1 to 10 | 800% from the start | The usual, which rose to 20 | 1.15% | 8,900 |
| 11 to 26 | 800% | 4 | 0.56% | 6,200 |
| 27 to 35 | From 250% down to 110% | 4 | 1.97% | 38,700 |
| 36 to 55 | True | 4 | 1.30%, from 5.37% | 44,300 |
| 56 to 61 | True | 2 | 0.98% | 33,700 |

[The default schedule](sparing-choice.md#level-stretches) has since followed this. Two things seem to matter, and they were not tried apart. Locked loadings give choice to forks for good: the default had 84,000 turns at 800%.
And the step is cut only when the gap rises, where here each cut on a level stretch took a fifth off the gap.
