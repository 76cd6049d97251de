# An unfinished folder with no checksums took any file for its next part

It is what was left of [a wider bug](unfinished-folder-joins-wrong-files.md).

**How it showed.** In a folder that `bd93a2d` had stopped, killed or salvaged, a copy of the last part was given the next part's name. `follow` and Python gave its rows
twice, and `report` counted them, in silence. So did the report of a `resume` that stopped again before it came to a stray file, in any folder.

**The cause.** That build listed no checksums, and only a finished folder was held to the rows and the digest in its summary. A folder that is copied without its hidden files is the same.

**The fix.** A stopped summary that lists nothing as missing proves the files by its digest. Otherwise nothing in the folder can: another seed's part has the right
name, size and columns, and its times often fit too. So `follow`, `report` and Python compute the rows again, as far as the folder has them, and refuse the first file
that differs (`crates/runs/run/src/vetting.rs`). `verify` always did. A `resume` that stops again checks the checksums, and leaves the report of a folder without them to `report`.
The report no longer joins a tail to parts that it does not follow.

**The tests.** `a_folder_without_checksums_or_a_digest_takes_no_stray` and `a_stopped_folder_without_checksums_is_held_to_its_summary`, which Python has too, and
`a_resumed_run_that_stops_again_does_not_report_on_a_stray`, in `crates/cli/tests/end_to_end/unfinished_folders.rs`.

**The cost.** To read such a folder takes as long as a sequential run to its last row, and as much memory, until `resume` has listed checksums. Python pays that once for each table.
A folder of that build which has more true rows than its summary counts is refused by `follow` and Python until it is resumed.

**What is left.** [A model that only another program has](stray-passes-among-rows-of-a-mended-rule.md).

**Tried against it.** In stopped folders of `bd93a2d`, sequential and local, `follow` refused a copy of the last part or of the tail under the next name, with `--from` too, and read the unharmed ones whole.
But **a copy in the place of a counted part** was printed as that part, at `04323e0`, when only the rows were counted. The digest now shows it.

**Tried against it again.** No sound folder was refused. `bd93a2d` was killed or stopped, sequentially and on workers, and salvaged, in PHOLD, the synthetic city with an incident, a town, its sample, and the town with trips before
`start`. `follow` gave the same bytes as `04323e0`, and `report` the same code. So did `follow` in 54 more killed runs with other starts, meant to make the first difference fall where a part begins. No stray was tried.
