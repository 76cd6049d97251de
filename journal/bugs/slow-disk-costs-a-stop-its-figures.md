# A slow disk cost a stopped comparison its figures

**Found by** the search for why a test of deadlines failed now and then in CI.

**How it showed.** On a busy machine, a comparison was resumed with `--deadline 12s`, and brought every search from 25 iterations to 50. It saved those runs, but still gave the figures of 20 iterations, and ended 2 s late.
A ranking could do the same, and so could any other stop.

**Cause.** A save writes the new runs' tables, then the record, and then removes the copies that the record no longer needs. The figures are written after all that.
A stop [gives up saving after 3 s](comparison-ignores-signals-while-it-saves-its-runs.md), and did so with an error even if only the removal was left. That error kept the figures from being written.
Each removed folder is synced, so the removal was a third of the 900 syncs after the stop, of 4 ms each.

The first guess was that the test had too few cores to reach new figures in 12 s. Three copies of it passed on two cores, and the failure showed only in a command that had been quick.

**Fix.** Removal neither fails a save nor takes its time. Once a stop has been asked for, it is put off until the figures are written. It then has what is left of the 3 s, and after a deadline it is left to the next command.
A save's last batch of tables is always written, since to give up there wastes all the others.

A deadline that had passed before the work began was also raised by a thread of its own, which the first runs could outrun. It is now raised at once.

**Test.** `a_disk_that_is_slow_to_remove_copies_costs_a_stop_none_of_its_figures`, in `crates/cli/tests/end_to_end/deadlines.rs`. Without the fix it has the figures of 5 iterations in place of 15.

**Cost.** A folder that a deadline has stopped keeps the copies of the save before the last, until it is resumed.
