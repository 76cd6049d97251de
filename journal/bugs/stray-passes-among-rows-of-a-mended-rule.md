# A stray file passed among rows that this build did not compute

**How it showed.** A folder has no checksums and no digest of what it holds, so [its rows are computed again](unlisted-folder-takes-another-part.md). But an earlier build made it, of a
scenario whose rules have been mended since: a sample, a project's links, or trips before `start`. A later part of the same run, or another run's, was put under
the next part's name. The readers warned that they could not tell, and gave its rows.

**The cause.** Its true rows differed from this build's too, so any difference was excused, unless it was in a file's first row.

**The fix.** `queues.edition` brings the earlier rules back, so the excuse is gone, with the hook `had_other_rows`. The rules that give the most of a folder's rows are taken to have made it, and the first file that
differs from them is refused. The first edition lacked three rules, so that `verify` failed true runs of `bd93a2d`. It now has them: trips before `start` leave at the start, an incident's circle spares a project's new links,
and only four systems are in degrees.

**The test.** `an_earlier_builds_killed_run_stays_readable_and_takes_no_stray`, in `crates/cli/tests/end_to_end/editions.rs`. The old test and reproducer let another seed stand for
an earlier build, and no build gives such rows, so they are now refused. By hand, runs of `bd93a2d`, `79c8876` and `04323e0`, with samples and with early trips, were verified, and read whole without their checksums and summaries.
The two rules for circles have no test.

**The cost.** A folder with a stray is computed again under as many as four editions. One with no checksums, whose rows no edition gives, is refused.

**What is left.** A program cannot compute the rows of a model that only another program has, and a part's bytes name neither its run nor its place. So there a stray of the right size and order is
read, with a warning, and no fix is possible while such folders are to stay readable. Such a folder can equal, byte for byte, the sound folder of a model that gives those very rows,
so a reader that refused the one would refuse the other. `test_the_rows_of_another_programs_model_are_held_to_their_order` shows what is refused.
Such a file has since been proved by the checkpoints in its folder, or else refused.

**Tried against it.** `bd93a2d`, `79c8876` and `04323e0` each ran six scenarios with samples, early trips, incidents and circles. Without their checksums and summaries, all were verified and read whole at `442a910`.
Of 114 strays from the same run or another, none gave a wrong row. One passed, which had no rows.
