# A part with other rows, but as many, was read in silence

**How it showed.** With one part copied over another, `follow` printed the wrong rows and exited with 0, Python returned them, and
`report` drew them for a stopped run and for a study. A foreign `tail.parquet` was joined to a stopped run's rows. `status` said
nothing of a part that was missing, and `verify` passed a summary with a wrong count of rows.

**The cause.** [The first fix](finished-folder-read-unchecked.md) only counted rows, but for `report` of a finished run.

**The fix.** `follow`, `report` and Python hold each file to [its checksum](marks-do-not-prove-a-file.md). A finished run with no
checksums is held to its digest, for which Python asks the program. `report` of a study checks the digests of its results folders.
`status` warns, and `verify` compares the counts.

**The tests.** `follow_and_status_hold_a_finished_folder_to_its_summary`,
`the_readers_of_a_stopped_folder_refuse_a_file_with_other_rows`, `a_study_is_not_reported_on_from_files_with_other_rows`,
`verify_checks_the_count_of_rows_and_refuses_a_later_part`, and the last three of `test_folders.py`.

**The cost.** Python reads each file through once, even for `dataset`. In a finished folder with no checksums, `follow` and Python
first wait while every table is decoded and encoded. The parts of an earlier build's unfinished run
[are checked in another way](unlisted-folder-takes-another-part.md).

**Tried against it.** Parts were listed only just before a summary, so `follow` and `report` still took other rows from a run that was
killed. Each part is now listed before it is named, which costs one small write that is not synced. The test is
`so_do_the_readers_of_a_run_that_was_killed`.

A second trial made 18 kinds of harm to stopped, killed, salvaged and finished folders. A changed or swapped part was always refused. But at `79c8876` `follow` and Python
took a foreign file that had the next part's name, and joined a tail to parts that it does not follow. In a killed run's folder, nothing told of a missing last part.
