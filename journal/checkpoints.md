# The checkpoint cut, and getting rows into order

## The cut

The coordinator flags an announced GVT. Each worker, before it lets that history go, copies each tile's LPs, undoes the
speculative events on the copy, and collects the events sent before the cut and not yet due. Nobody waits for anybody
else, and the live tile is not touched. At 600 workers this took a worker 3 ms on an idle cluster, and
about 25 ms of wall time on a crowded one.

Forking the process to copy in the background was not tried. It would not shorten the part that matters, and it can double
a worker's memory.

## Where rows are merged

130 million rows come from 600 workers and must reach the client in order.

| option | what it needs |
|---|---|
| The client merges | One machine decodes and encodes everything: at 7M rows a second a core, longer than the simulation |
| Save each machine's rows as they are; merge into parts on demand | Two forms of every row, a cache, row numbers that are unknown until parts are built, and a merge inside `salvage` |
| **Merge first, and save the finished Parquet parts** | One more exchange in each checkpoint |

We chose the last on those grounds, and built only it. The agents send the coordinator the first key of every block of 512
rows. It picks ranges of about half a million rows and a maker for each, the agents send each maker its blocks, and the
parts are saved like any other piece. Serving, repair and salvage then only copy files. A failure in mid-exchange needs no
handling, since a new epoch discards the whole checkpoint.

The price is paid once, at the end: the client has everything 0.1 to 0.4 s after the last publication, but that
publication includes the merge.

Parts end wherever cuts happened to fall, so the row digest is a polynomial hash that does not depend on those boundaries.
To recompute a lost part the run is replayed with cuts at the recorded times, which gives the same ranges again.

## Publishing

Pieces are synced on their copysets, then the manifest on every member, then the record is swapped. Every epoch begins by
publishing its starting checkpoint again under its own stamp, and nothing is deleted before that. Without this, a manifest
that was written but never published could come back on a returning disk, look newer, and name pieces that had since been
tidied away.
