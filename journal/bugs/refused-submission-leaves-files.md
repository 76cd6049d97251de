# A refused submission left its scenario on the disks

**How it showed.** One disk of two had no room for a scenario. The submission was refused, and the other disk kept 20 MB that nothing could
remove.

**The cause.** Only a run with a manifest could be deleted.

**The fix.** When a submission is refused or called off before any manifest was sent, the coordinator has its last epoch's machines remove
the scenario, unless they hold anything else of the run. A machine that is down just then [removes its copy later](refused-scenario-stays-on-an-absent-machine.md).

**The tests.** `a_submission_that_is_refused_leaves_no_files` in `crates/cli/tests/cluster/disks.rs`, and one in
`crates/engine/agent/src/task/tests.rs`.

**The cost.** None.

**Tried against it.** By reading, a late order to discard cannot reach the scenario of a later try, since an agent takes it only in the
epoch that gave it. No variant was run.
