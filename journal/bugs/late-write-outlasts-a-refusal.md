# A refused submission left its scenario on a slow disk

**How it showed.** `a_submission_that_is_refused_leaves_no_files` failed once, on a machine that was getting half of its processors' time.

**The cause.** The order to remove the scenario could be carried out while it was still being written.

**The fix.** An agent removes it again when such a write ends.

**The test.** `a_scenario_whose_write_outlasts_its_refusal_is_removed_all_the_same` in `crates/engine/agent/src/silence_tests.rs`.

**The cost.** None.

**Tried against it.** With three real agents, one disk refused a scenario of 2 MiB, and another delayed each sync and removal by up to 0.4 or 1.5 s. Seven refused submissions left no file. Seven more were repeated
as soon as they had been refused, and each finished with its scenario on all three disks. The two kept cases of repeated refusals passed in about 120 variants with up to three more faults.
