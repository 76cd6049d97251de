# A refused run left its labels to the next

A run that the cluster refused removed only `run.json`. A generated city that was then run into the folder had its totals scaled
by the other's `demand.json`.

A refused run now removes all that it made, and Python looks for labels only in a run of an imported network. The tests are
`a_refused_run_leaves_nothing_for_the_next_to_inherit` and `test_the_users_files_are_not_taken_for_the_runs`.

**Tried against it.** A study or comparison whose first run the cluster refused exited with 2, and yet left its folder taken. It
now leaves it free too. The test is `a_command_that_the_cluster_refuses_leaves_its_folder_as_it_was`. Commands that were killed
before `run.json` left nothing in the way of the next.
