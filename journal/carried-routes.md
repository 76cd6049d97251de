# How routes are carried

**Problem.** A vehicle had 8 bytes for its route. In the synthetic city they hold a destination from which the way is computed, and in
an import a position in a file that every worker holds. Searched routes can be neither: they cannot be computed, and for 40 million
trips the file would be hundreds of megabytes, new in every iteration.

## Along with the vehicle

A trial before this code measured the city's fastest routes:

| way | size |
|---|---|
| An exit at every intersection | 142 bits on average |
| The next hop for each destination | 2 million squared for each bin, and cannot split a flow |
| **A turn, then the number of links straight on, in Elias's gamma code** | 38 bits on average; 92% fit in 63 bits, and 98.7% in 95 |

So a study's vehicle carries 16 bytes: its destination, what is left of the present leg, and 87 bits of code. `Network::Route` became
an associated type, so that the main job keeps its events of 32 bytes and its digests; `small.toml` took the same time before and
after, within the noise. Keeping 8 bytes was considered, to leave the queue model alone. The destination would have taken half,
and most of the city's routes would not have fitted.

A turn is the exit XOR the exit straight on. That needs no count of the exits, so a project can add a link without changing what any
existing code means, and the study's plans can be driven on the changed network as they are.

**Longer routes** go in a second table that every worker holds, and the vehicle carries a position in it. That is 1.4% of Berlin's
trips, 0.01% of Chicago's and none of Anaheim's. The plan had been to file the rest of a route under the tile where the carried bits
run out. That needs an event to that tile in every replanning and a look-up by trip on the way, to save perhaps 20 MB in the main job.

## From one run to the next

**Replanning is a model**, with an LP for each origin, so it needs no machinery of its own for workers, checkpoints or failures. Its
events are batches of 256 trips, all at one tick. The rows are then in the order of their origins, and a tile's plans are one
range of the table. Spreading the events over time would give checkpoints within a replanning, but would scatter each worker's plans
over every part. As it is, a failure repeats the replanning, which is the shorter phase.

**The engine gained one thing**: a model can read a range of a finished run's rows. The options were:

| way | against it |
|---|---|
| The client attaches the tables to the next scenario | 11 bytes a trip go down to the client and up again in every iteration, and then to every worker |
| Inputs are listed in the manifest, and fetched during recovery | Touches the coordinator, the formats and the simulator |
| **The worker fetches parts as any client does** | A worker waits for the network while it builds a tile |

The third leaves the protocols as they were. Parts are immutable and named by their hashes, so the answer cannot depend on who
serves them. A worker that cannot get one ends, as in any other failure, and is not taken for a model's fault, which would be final.
The first way remains for the sequential engine, for `final/`, which must stand alone, and for a comparison's first runs.

**Resuming needs no state of its own.** A run's id follows from its name, and the chain records those that have finished. `resume` goes
through the study from its start, and each finished run answers at once. The same code therefore resumes a comparison.

**Wrong guess.** The sequential engine was to write ordinary results folders for each run. Those begin with small parts, each synced,
which would be dozens of syncs for a run of half a second. Its intermediate tables have large parts instead. Its calendar also proved to
stall on links that take minutes, with thousands of pages filling at once. One prefetch took Chicago's loading from 4.3 s to 3.5 s.

## What a large study still needs

The main job's city ran two iterations with a hundredth of its trips, on two workers. It has not run whole. Known costs:

- A manifest does not say which rows a part holds, so a worker finds its parts by bisection, and all ask for the middle one.
- Each worker fetches all the delays for itself, where once for each machine would do.
- An imported network is submitted again with every run.
- The command writes the routes and the skims itself, on one machine.
