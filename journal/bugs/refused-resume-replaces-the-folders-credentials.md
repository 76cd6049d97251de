# A refused `resume` replaced the folder's credentials

**Who found it.** Independent testing of the clients.

**How it showed.** A plain `resume` was then refused too.

**The cause.** The request was saved before any agent was asked.

**The fix.** A cluster's options are saved once it has given the run's manifest.

**The test.** `a_resumption_that_reaches_no_agent_records_neither_a_summary_nor_its_copies`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** Until then, other commands go by the old URLs.
