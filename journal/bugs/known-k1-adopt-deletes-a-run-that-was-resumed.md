# `adopt` deleted a run whose finished folder had been resumed since

**Who found it.** A check of the promises, by reading the documents against the program. Independent testing of the operator's tools then showed it on real agents.

**How it showed.** An adopted deletion spares a run that has had a command since. `tidewarp resume` on a finished folder succeeded, and the cluster's copy was deleted all the same.

**The cause.** A folder that is whole needs no agents, so the command never reached them. Nor did it for a finished study.

**The fix.** It sends a resumption whose ticket quotes no command. The coordinator takes that only if there is nothing to do, and then just notes it, with no epoch and no need of
as many machines as copies. If the run has stopped there, an ordinary resumption follows. A repeated submission was no option, since it would compute a run again that `--keep` had removed.

**The test.** `test_a_command_for_a_finished_folder_keeps_its_runs_from_a_deletion_and_needs_no_cluster` in `testing/operations/test_adoption.py`.

**The cost.** Where the cluster is out of reach, the command takes 2 s longer, and warns.
