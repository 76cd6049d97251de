# How does a region iterate without laying out the whole network?

## The problem

On the main job's city a region's iteration cost 170 core-seconds where its traffic needed 11. Each of its three runs laid out two million intersections, and read the study's delays again.
One bridge took nearly 400 runs, and each had an allotment of ten machines that it could not keep busy.

## The options

| option | why, or why not |
|---|---|
| Cut out the region's surroundings, and number them afresh | Not built. Searches could no longer find a far way round, which seven bugs of regions were about. A cut that provably loses no route needs an ellipse round every trip, and a few long trips then take in much of the city |
| Keep the three runs, each on one worker, and rely on the agents' shelves | Not built. A night would have 90,000 runs, each of which saves its plans twice |
| One run whose ticks are iterations | Not built. The state between two ticks is all the plans, and every event would have to be short |
| **One run that carries out the same runs within itself** | Chosen. The rows are the same, so the old way is an exact oracle |

## The design

- A **stretch** is an ordinary run with one worker. It does its work while its tiles are built, and has no events. So it needs no second scheduler, and a failure costs the stretch.
- Its inner runs are the usual models on the sequential engine. Their tables stay in memory, and so do the arrays that are made of them. The graph and the replayed delays go on the machine's shelf.
- A loading builds a tile only if a trip starts there, it may have a fork, or a vehicle comes. With road rules all are built, since rules change by the clock.
- Its `plans` are an ordinary table, so maps and measures read them as before. A second, tiny run copies its account, which the command fetches without the plans.
- The queue starts one such run for each core. The largest are submitted first.
- A generated city's seeds all have the same plans, so they share one cordon.

`assign/tests/assign/stretches.rs` sets stretches against ordinary runs: every inner digest and total, the tipping, the strains and the last plans.
