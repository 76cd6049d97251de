# Six small leads about clusters and folders

Each came from a reading of `211d5a8e`, and had no reproducer.

| lead | what came of it | test |
|---|---|---|
| `--dead` judged etcd's majority by one read of a second | Mended. Whether etcd can spare the dead is now counted from the voters. A longer wait was weighed, but any stall beyond it would still cost the record. If another voter is off and was not named, nothing changes, and the error names it | `a_declaration_during_a_stall_keeps_an_etcd_that_can_do_without_the_dead`, `a_declaration_names_a_dead_voter_that_it_left_out` |
| The second signal that `timeout` sends ended a drain | Mended, by the 0.15 s that commands already allowed for it | `the_echo_of_a_sigterm_does_not_end_a_drain` |
| A drain's refusal was answered from memory | Mended. A coordinator that is cut off sees too few machines, so the refusal stands only if a read of etcd afterwards still names it | `a_drain_is_refused_only_once_etcd_confirms_the_coordinator` |
| A disk's test read through the page cache | Mended, and for scrubs too. The file's pages are dropped first. `O_DIRECT` would need aligned buffers, and some file systems refuse it | `a_trial_and_a_scrub_read_from_the_device_and_not_from_memory` |
| With its index and summary gone, a study's `final/` passed `verify` whatever its inputs | Mended. `verify` on the study already refused it by the chain's record, and now does so on that folder too | `a_studys_last_run_is_not_verified_by_inputs_that_nothing_vouches_for` |
| A later tail was not counted if the summary had been deleted | It did not show. `with_folders_rows` counts it | `a_run_that_stops_behind_its_folder_counts_a_later_tail_though_the_summary_is_gone` |
