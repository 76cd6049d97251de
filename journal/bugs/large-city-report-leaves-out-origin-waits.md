# The reports of large and unfinished runs left out the waits at origins

**How it showed.** With 1.6 million trips, the fourth worst link came seventh, unless `output.delays` was set. The main job's report was such a one, and so was that of any run that had not finished.

**Cause.** Those waits were found by [driving the run again](city-report-leaves-out-origin-waits.md), which was done only for a finished run of modest size.
They cannot be worked out from the tables, since none has the moment at which a trip got on its first link.

**Fix.** The command gives a large run `output.aside_waits`, which records them in a table of their own. `digest` leaves out tables named `aside_*`, so the main job keeps its own, and
a second one, `whole_digest`, holds readers to every table. The override is saved with the run, so no edition has to be guessed, and a run without it is just as it was.
That one is still driven again, now as far as it is saved, and `tidewarp report` does so however many events it has. The digest of the events proves the replay, or the saved rows of `link_stats` if there is no summary.

A first trial gave every run the table. Every earlier folder then lacked one: `verify` called it different, and `resume` stopped on one that had finished.

**Test.** All four in `crates/cli/tests/end_to_end/origin_waits.rs`.

**Cost.** Such a run's summary is version 2 of `results`, and earlier builds refuse its folder. Agents of an earlier build refuse the override, so the command then submits the run without it.
A run that stops for another reason than Ctrl-C is driven again before its command ends, for seconds. `report` takes as long as `verify` on an earlier build's large run, where it took seconds.
A run of over ten million links driven, but under the old limit, gets its report sooner.

Three pages still leave the waits out, and say so. Two are mended by `tidewarp report`: the one that follows Ctrl-C in a small run, and the one that follows the `resume` of a large run that did not record them.
The third is that of such a run on a machine with under 2 kB of memory for each intersection.

**Tried against it,** by its author only. The city of 1.6 million trips had the same worst links with and without `output.delays`. A run that records its waits was sent to agents of this build and of `442a910`,
and had one `digest` in both summaries and both answers of the API. It was salvaged by both builds, and all four folders passed `verify`.
The main job, run sequentially, kept both digests. It recorded 106,616 waits beside 131 million other rows, and its report came a second later.

**Tried against it again,** by someone else. The new table lost a part or its folder, had one cut short or swapped for another run's, or gained a stray part or tail: sequentially and on workers, with and without checksums.
`report` and `verify` refused all 28, `follow` stopped or passed over the stray tail, and `resume` mended them. Python refused and mended six such folders.
Runs that were killed or interrupted, and then lost a part, resumed to both digests, and two were salvaged. A cluster's run was mended, and another recomputed. `report --against` worked both ways with folders of `bd93a2d` and `442a910`.
The black box's traffic story is over the threshold, and kept every promise; so is the live page's test, which passed. Bad scenarios that were sent to a cluster of either build gave one error, the right one.
One more cost came out: only `run` submits again, so agents of an earlier build refuse a large study's `final`, and it stops with 2. Once they were upgraded, `resume` gave the usual digest.
