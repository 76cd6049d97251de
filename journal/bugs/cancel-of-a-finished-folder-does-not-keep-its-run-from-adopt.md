# `cancel DIR` did not keep a finished run from `adopt`

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** `tidewarp cancel` on a finished folder exited with 0, and a deletion that was adopted afterwards still removed the cluster's copy.

**The cause.** The command went by the folder, and never reached the cluster. The same held for a finished study.

**The fix.** It sends the cancel, by the way that [`resume` takes](known-k1-adopt-deletes-a-run-that-was-resumed.md), and warns if no agent answers.

**The test.** `test_a_command_for_a_finished_folder_keeps_its_runs_from_a_deletion_and_needs_no_cluster` in `testing/operations/test_adoption.py`.

**The cost.** Where the cluster is out of reach, the command takes 2 s longer.
