# A checkpoint escaped an agent's memory budget

**How it showed.** Agents with a budget of 64 MiB grew by 259 when a run saved 16 million rows in one checkpoint. With 32 MiB, they grew by 272 as the
state of 1.2 million LPs was saved, read over HTTP and loaded again.

**The cause.** An agent held its workers' state and rows from a cut until they were saved, with the rows that it was sent, the parts that it made and the copies
that it kept for others, often twice. It also read whole pieces to check, copy, serve or load them. None of that was counted.

**The fix.** All of these are now parcels (`checkpoint/src/parcel.rs`), which are received, hashed, written and sent 256 KiB at a time. A quarter of the budget holds
them, and the rest lies in a file without a name (`node/src/os/spool.rs`), where each portion has a checksum. Making parts shares another quarter.
A machine that restores copies reads no more while 32 MiB have yet to be sent. The two cases above now grow by 51 and 14 MiB.

On 32 cores the first still grew by 230, since the allocator had eight arenas, and each kept what one part had needed. There is now at most one for each 256 MiB of the budget.

Making senders wait for room would have needed no file. But a machine must hold its rows until all have cut, and a maker its sources until all have sent,
so agents could wait for each other for ever. Asking for cuts sooner was tried earlier, and did nothing for the state.

**The tests.** `crates/cli/tests/cluster/passage.rs`. Its three tests of memory fail on the old code. In the fourth everything goes through the file.

**The cost.** The data folder needs room for one more checkpoint. If it has none, what is beyond the budget stays in memory, since the machine may hold the last copy of a piece.
What overflows is written and read once more, though seldom as far as the disk. With the usual budget, only two to four large parts are made at once on a machine,
so a local run gives its agents 64 MiB for each core.
An object store gets pieces of over 5 MiB in parts. Messages between agents, and to and from workers, are framed differently. Nothing that is saved has changed.

[The index of the rows](index-of-rows-escapes-the-budget.md) was mended later.

**Tried against it.** Four agents with 1 MiB each ran 150,000 LPs with a row for each event. Each fault came while the victim's spool was in use: kills and pauses of 3 s;
bytes of the spool overwritten, or the file emptied; one disk or all four full for 3 s; and, with a store in a folder, a pause and cut connections. Every run ended with the
sequential digests and passed `verify`, and two seconds later no spool took any room. A spool that kept failing as workers were loaded
[stalled the run](unreadable-spool-stalls-a-run.md), which is mended. State that `bd93a2d` or `79c8876` saved is never loaded, since another build's run must be recomputed,
and that gave the right digest. No S3 store was tried, and the limit on arenas was only read.
