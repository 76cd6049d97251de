# `adopt` showed a run as here already while its parts were only in the old folders

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two machines were down during `adopt`. On their return the run was shown as here already, and removing the old folders lost 12 to 23 of 35 parts.

**The cause.** The verdict came from the catalog alone.

**The fix.** Each machine with any file of the run says whether its own folder lacks a piece of the published checkpoint, or of a later one, that the old folder has. A machine that does not answer counts against.

**The test.** `a_folder_is_needed_while_the_home_lacks_a_piece_or_has_it_damaged` in `crates/cluster/node/src/saved/adoption_tests.rs`, and `adoption_passes_over_a_run_whose_deletion_one_disk_missed_and_can_be_completed_later` in `crates/cli/tests/cluster/two_clusters.rs`.

**The cost.** While adopted folders remain, `runs` and `adopt` make each of their machines read those folders' manifests.
