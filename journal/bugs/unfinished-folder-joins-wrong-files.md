# The readers of an unfinished folder joined files that do not follow each other

**How it showed.** With the last part missing, `follow` printed the tail straight after the gap. A file with the next part's name, or the tail of an earlier stop,
was read in silence by `follow`, `report` and Python. With no summary, a missing last file went unremarked, and `verify` did not look at the tail.

**The cause.** Nothing said which part a tail follows. A part with no [checksum](readers-take-other-rows.md) passed, since a power cut could have lost its line.

**The fix.** A part's line is synced before the part is named, so in an unfinished folder one without a line is refused. A tail has a second line, which says
how many parts it follows. A killed run's readers name the next file if the list has it and the folder has not. `verify` takes the tail unless a command is at
work, and `follow` prints nothing past the end of a finished table.

**The tests.** The first three of `crates/cli/tests/end_to_end/unfinished_folders.rs`, and those of `test_folders.py` that take `stopped`.

**The cost.** One more sync for each part. A tail that an earlier build wrote has no second line, and is held only to the summary.

**Tried against it.** Eighteen harms to folders in six states gave no wrong row in `follow` or Python. Folders that `bd93a2d` and `79c8876` had stopped, killed, salvaged or
finished stayed readable, also after `report` and after a `resume` that was stopped or killed. With the last part gone, none gave a wrong row. But an unfinished
folder of `bd93a2d` has no checksums, and [still took a copy of a part for the next](unlisted-folder-takes-another-part.md).
