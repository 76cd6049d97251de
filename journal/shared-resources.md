# File systems, etcds and stores that are shared

## One `--data` for two agents

The lock is `flock` on a folder, which NFS need not pass on. With `flock` made to do nothing, a second agent started on the first's folder.

- Write the agent's address there and refuse any other. A moved disk, or a machine with a new address, would need an operator.
- A lease with a time in it compares two machines' clocks, and writes for ever.
- A question that a live holder answers (`node/src/os/data_folder.rs`). Chosen. A restart costs nothing, and a moved disk 3 s. A holder that was paused
  can write for up to a quarter of a second before it sees that it has been replaced.

Separate folders on one filer are separate to any such test. Treating the file system as a zone would only prefer other places, and not demand them.
So known shared types are refused, and `--store` remains the way to choose one place knowingly. Agents on one machine's own disk are not refused, since that is how
a cluster is tried out. Nor can an agent see that two virtual disks lie on one array. No real NFS was tried: the test stands in for the table of mounts.

## An operator's etcd

With a quota of 8 MB, 600 writes of 20 kB raised the alarm that refuses every user's writes. etcd cannot compact one key alone.

- Always compact. That destroys other users' history, and breaks their watches.
- Compact if every write that the etcd ever took was to the record. The key's version and revision show that at no cost. Chosen.
- Otherwise stop at four fifths of the quota. Chosen too: a stalled run loses nothing. It costs one local `Status` call for each write. In 3.4 only `/metrics` gives the quota.

I expected the size in use to fall when the operator compacts. It had not fallen after 60 s, since etcd counts freed pages only after further writes. So each refusal takes out a lease of a second, which is a write that leaves nothing behind.

## An object store

**Timeouts.** The library ends a request after 30 s in all. Its read timeout cures that for downloads, but runs from a request's start until the
answer's head, and so would still cut an upload. Uploads have a client of their own, with a limit by size.

**Scrubbing.** Three idle agents fetched 166 MB in 200 s, of 81 MB stored. S3 guards against decay itself, so an object is skipped while
its listed ETag is the one that was read or written. A service that lists none is read as before. Against `moto`, three idle agents then fetched no part in 200 s, and listed 183 times. The listings remain, since a deleted file is promised to be found in 10 s.

That left decay with no bound in time, and not every store that speaks S3 guards against it. Now the trust in an ETag lapses after a day, oldest first, and at most 400 kB/s of it, so an idle agent reads
the lesser of its store and 35 GB a day. A budget that the pass spends in its own order was rejected on paper: in a large store the first files lapse again before the last are reached.

## What was not restored

- **A stopped stream cannot give rows that are lost.** Answering 503 for ever would keep the letter of "every saved row", but no reader would hear of the stop.
  The stream says how many rows it leaves out, in the batch that tells of the stop, in the reason and in a 410. At first only a batch of its own did, which a reader that had reconnected never saw.
- **`--dead` rests on the operator's word** where neither the command nor the agent can reach the hosts. A further option to confirm it would only break scripts.
  To fence the old side, a majority would have to stop whenever a minority is silent, which is the outage that `--dead` exists to end. So a split was tried instead (`end_to_end/split.rs`):
  two hosts of five declared the other three dead, both sides finished the same run and one of their own, and after they met all five agents served every row of all four runs.
- **Unreadable tombstones** are set aside only while the cluster answers without that agent. If all did so at once, as when a store refuses every read, the deletions would be forgotten.
