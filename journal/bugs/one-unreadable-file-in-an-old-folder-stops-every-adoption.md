# One unreadable file in an old folder stopped every adoption

**Who found it.** Independent testing of the operator's tools.

**How it showed.** One bad sector in one machine's old manifest kept all four runs out of the new cluster, though two other disks could give them. If it was in the old catalog, that agent did not start.

**The cause.** A failed read must not pass for a missing file, so it was made to fail the whole order, and the agent's start.

**The fix.** A failed read counts as no copy wherever another machine stands in for it. A disk that cannot read one of a run's manifests gives only that run's pieces. The run stays foreign only if that disk has a manifest
which no other has, and no other shows the run finished. The answer then names the run and the machine. A failing file of an old catalog is passed over if another machine has that catalog whole, and is named otherwise.

**The test.** `a_file_that_cannot_be_read_keeps_out_only_a_run_that_no_other_disk_can_give` in `node/src/saved/crash_tests.rs` fails each manifest and each catalog file of 60 drawn sites in turn.

**The cost.** Each look at the other folders reads their catalogs once more. A cancel or a deletion that only the failing file knew is missed, as one in a damaged file already was.
