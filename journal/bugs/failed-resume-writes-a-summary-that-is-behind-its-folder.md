# A failed `resume` wrote a summary that was behind its folder

**Who found it.** Independent testing of the clients.

**How it showed.** After a killed command, the summary counted no rows, or those of an earlier stop.

**The cause.** With no manifest, the last known summary was written again.

**The fix.** Only a summary that this command withdrew is put back. Otherwise none is written, unless the manifest is lost, and that one counts the folder's rows.

**The test.** `a_resumption_that_reaches_no_agent_records_neither_a_summary_nor_its_copies`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** The reason for such a failure is only on standard error.
