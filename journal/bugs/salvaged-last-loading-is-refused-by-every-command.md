# Every command refused a study's salvaged last loading

**Found by** independent testing of the operator's tools.

**How it showed.** `salvage` exited with 0, and `verify`, `report` and `measure` then with 2.

**The cause.** On a cluster a run reads its routes from the agents, so its saved scenario lacks them. A results folder must have them.

**The fix.** `salvage` attaches the tables of the runs that the scenario reads, and says so if the disks no longer have them.

**The test.** `each_run_of_a_study_can_be_salvaged_and_the_last_verified` in `crates/cli/tests/cluster/salvaging.rs`.

**The cost.** The folder is larger by those tables.
