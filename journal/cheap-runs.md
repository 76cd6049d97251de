# How does a study make hundreds of small runs quickly?

## The problem

The README's comparison of the example town took 264 s on four cores at `ca1633c`, and 46 s with `--sequential`. A loading of its 4,466 trips takes a few milliseconds.
On workers each run paid for an epoch, a checkpoint on two disks and a deletion. In one process each table was a folder and a file, with five syncs, and the record was written after every run.
By `perf`, half of the processor time was the file system's, and the processor was in use for half of the wall time.

## What was done

- **No workers for a small network.** Under 200,000 trips a chain stays in the command's process, unless an option asks for workers. Making the agents' runs cheaper was not tried: no epoch
  could cost less than these runs do.
- **Tables stay in memory,** and a save writes only those that are still needed. A study saves after each iteration, since `study.json` tells of it. A comparison tells of nothing until its end,
  so it saves every five seconds, or less often if that would take a tenth of its time. A discarded copy stays until the next save, because the saved record may still need it.
- **Seeds go side by side,** on twice as many threads as cores, so that five seeds keep four cores busy. Their runs are recorded and hashed in the seeds' order, so the digest is the same.
- **Loadings use the network's own tiles.** With ranges of LPs, short links cross borders. On 100 machines the whole city's first loading took 73 s with ranges and 600 workers, of which it waited 55 for GVT,
  and 33 s with its own tiles and 200 workers, of which 3. One run each, on different machines.
- **Routes are written on all cores,** by differences and with no dictionary. A first pass counts the trips, so the parts hold the rows that they did.

Holding back the terminal's lines until their runs were saved was considered. A save of 30 live runs takes about a second, so they would have come in bursts ten seconds apart. A line is no promise of a save,
and a run that is made again gives the same one.

## What was measured

[performance.md](../docs/evidence/performance.md#small-studies) has the figures: the town takes under 3 s, and Chicago Sketch is 2.3 times as fast on four workers as on none.
The gains of the first three changes were not measured apart.

On the workers an iteration's loading took 2.7 s, its replanning 0.8 and its admission 1.7, which has three desks for the four cores. The first plans, which do hardly anything, ended 0.4 s after the command began.

## Tests that were replaced

- `so_does_one_that_was_killed_between_the_halves_of_an_iteration` stopped a comparison until its record showed a half-done iteration, which a record written every five seconds seldom does.
  It now has two workers, with which the record is still written after each run. Cutting a finished record back was tried first, and a second reader found that it asks less, since no input is ever discarded.
  That stays beside it, for runs without workers.
- `every_name_that_a_command_writes_is_refused_if_it_is_taken` asks for two workers, so that its study still needs the agents' folders.
