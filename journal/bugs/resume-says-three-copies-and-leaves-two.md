# `resume --copies 3` left two copies

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With a machine down it exited with 0, and a second try never asked the cluster.

**The cause.** The setting was recorded before the cluster had taken it, and the refusal was dropped.

**The fix.** The folder records the copies that the manifest names. If they are not those asked for at the end, `resume` asks again, and fails if it is refused.

**The test.** `a_resumption_that_reaches_no_agent_records_neither_a_summary_nor_its_copies`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** Such a command waits twice for the missing machine.
