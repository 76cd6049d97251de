# A sequential `resume` replaced every saved part

A build whose model gave other rows replaced all the saved parts of a sequential run, and exited with 0. Any part that differed
was taken for damaged.

The run now notes the count and digest of its rows in `.earlier-summary.json` before it publishes parts. A resumed run holds its
own parts back until it has computed as many rows. If the digests agree, a part that differs is damaged, and is replaced. If not,
it stops with exit code 3, and the tables are as they were. An earlier build that was killed noted nothing, so there a part that
can be read and has other rows stops the run, which names it.

The test is `a_sequential_run_that_gives_other_rows_changes_nothing`. The cost is one more synced file for each step that
publishes a part, and that missing parts come only once the run has caught up. A sequential run that cannot write now stops with
3, and not 1.

**Tried against it.** With `summary.json` deleted, a build that gave other rows still set every part aside and exited with 0. A
part that has [its checksum](marks-do-not-prove-a-file.md) is now believed too. The test is
`parts_that_are_as_they_were_written_are_believed_without_their_summary`. Runs that `bd93a2d` left stopped and killed were resumed
and verified.
