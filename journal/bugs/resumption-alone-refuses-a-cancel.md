# A cancel was refused for a resumption of a run that had never stopped

**How it showed.** The tester of histories dated a cancel, resumed the running run with `settings: {}`, as `resume` does, and sent the cancel.
It got 409, and the run went on. `9ef12375` obeys it.

**The cause.** Settings [counted as a lifted cancel](late-resumption-undoes-settings.md), so an earlier cancel passed for a repeat.

**The fix.** A command is overtaken only by one that it would undo, and a cancel undoes no settings. Their date has an account of its own in
`Cancels`, which a cancel of the same record ignores. A resumption with settings that sets a stopped run going still overtakes a cancel.

**The test.** `a_resumption_overtakes_a_cancel_only_if_it_set_the_run_going` in `crates/cli/tests/cluster/new_settings.rs`.

**The cost.** About a dozen bytes in such a run's entry. The format is the same.
