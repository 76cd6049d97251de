# Removing a restored backup once `adopt` allowed it lost runs

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A backup was restored beside `saved`. The agent served the backup in silence, and `adopt` listed the runs of `saved` as here already. The operator removed the backup, and with it every run.

**The cause.** Nothing told a backup from the folder in use: a tie went to the last name, and a backup from before a new disk had the higher turn. No output named a folder. Two failed reads also passed for successful ones: an unreadable catalog ranked as an empty one, and an unreadable note as a finished adoption.

**The fix.** A folder notes under which name it was last served, and one that is still under that name outranks one that is not. A tie goes to the first name. `adopt` names the folder that it means, and the agent logs the one that it serves, so that even a wrong choice loses nothing. Both read errors are passed on. A note beside the folders was the other option, but an object store has no such place for each agent.

**The test.** `a_backup_that_is_restored_beside_the_home_is_never_served` and `a_read_that_fails_does_not_pass_for_an_empty_catalog_or_a_finished_adoption` in `crates/cluster/node/src/saved/tests.rs`, and `test_adopt_names_a_restored_backup_and_the_agent_goes_on_serving_its_own_folder` in `testing/operations/test_orders.py`.

**The cost.** One more empty file in each folder. An agent does not start if two folders are level and the catalog of either cannot be read.
