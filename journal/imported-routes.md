# Routes for imported demand

**Problem.** Origin-destination tables have no routes, and vehicles keep theirs for the whole run. The first
thought was the fastest path at free flow. TNTP publishes the equilibrium volume of every link, so any choice
can be scored: root mean square error over the mean volume, from a run with capacities raised so that every
trip finishes. Beside it is the mean trip in the real run.

| Rounds | Sioux Falls | Anaheim | Chicago Sketch | Chicago's mean trip |
|---|---|---|---|---|
| 1 (free flow) | 51.3% | 21.7% | 57.8% | 85.7 min |
| 5 | 27.5% | 6.5% | 11.1% | 26.8 min |
| 10 | 20.3% | 4.9% | 7.1% | 24.4 min |
| 20 | 10.7% | 2.5% | 4.0% | 22.6 min |
| 50 | 4.8% | 1.1% | 1.9% | 21.7 min |

**Choice.** Successive averages on whole trips, 20 rounds. Free-flow routes make Chicago's trips nearly four
times as long, and a planner would be looking at our routing instead of their city. After 20 rounds, 62, 62
and 341 links are over capacity; the published equilibria have 60, 63 and 335. `--rounds 1` keeps the loser.

**The library.** `fast_paths` builds contraction hierarchies, which suit plans, where nearly every trip has
its own pair of ends. It knows nothing of parallel links or centroids, so the router remembers the fastest link
between two vertices, and gives each centroid a second vertex that can only be entered. On Lima the links into
centroids are then driven exactly 29,565 times, once for each trip. One-to-all Dijkstra has since
[replaced it for tables](import-speed.md).

**Cost.** The published networks import in 2.4 s or less, which hid the cost of a round. A made-up grid of
250,000 intersections, 822,000 links and 299,000 long trips showed it (a busy machine, one run each):

| | 1 round | 3 rounds | 20 rounds | Peak memory |
|---|---|---|---|---|
| A new hierarchy each round, one thread, every route kept (864df9e) | 29 s | 86 s | not run | 3.0 GB at 3 rounds |
| The first round's order reused, 6 cores, unused routes freed | not run | 24 s | 85 s | 1.8 GB |

Contracting in a known order takes 2 to 3 s. The searches are split in order, so the file does not depend on
the number of cores.

**Wrong guesses.**
- That better routes would cure Sioux Falls. With 50 rounds only 29% of its trips finish:
  its demand is up to 2.6 times capacity, and a queue model locks up where a static one only slows. Over two
  hours all finish. The import now warns of overload, and does not stretch the period by itself. That 29% was at an
  `end` that cut the run short; [import-checks](import-checks.md) tells what became of it.
- That Berlin's 1% sample wants 1% of capacity and no more thought. Everyone there leaves at 08:00 sharp, so
  the mean delay is 9,990 s; at `--sample 0.1` it is 514 s, and unscaled 5 s. The share in the file's name is
  still the default, because it is the only one that the data states, and the warning says what follows.

**Left undone.** A person's later legs leave at times fixed at import. Chaining them would need an event from
the arrival to the next origin, which may be anywhere after a leg by another mode.
