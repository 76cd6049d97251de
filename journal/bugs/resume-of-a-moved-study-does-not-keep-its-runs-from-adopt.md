# `resume` of a study that was moved to another disk did not keep its runs from `adopt`

**Who found it.** Independent testing of the fixes to commands.

**How it showed.** A finished study's folder was copied to another disk, and the original removed. `resume` exited with 0, and a deletion that was adopted afterwards removed all its runs from the cluster.

**The cause.** Such a folder passes for a copy, and a copy sent nothing about the runs that it came with. The only reminders were a resumption and a cancel, which change a run, and a copy must change none.

**The fix.** A reminder is now a command of its own, `POST /runs/RUN/remind`, which changes nothing whatever state the run is in. `Record::reminders` gives one to every run that a folder has left with the agents, and a resumption or a cancel only to its own.

**The test.** `test_a_command_for_a_finished_folder_keeps_its_runs_from_a_deletion_and_needs_no_cluster` in `testing/operations/test_adoption.py` now has a moved study too.

**The cost.** `resume` and `cancel` of a finished copy take 2 s longer where the cluster is out of reach.
