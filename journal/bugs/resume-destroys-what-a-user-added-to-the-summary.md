# `resume` destroyed what a user had added to the summary

**Who found it.** Independent testing of the clients.

**How it showed.** Notes in `summary.json` and `run.json` were gone.

**The cause.** Those files, `chain.json` and tails were exempt from the rule that only a checksum allows destruction.

**The fix.** The index lists them, and the exemptions are gone.

**The test.** `a_users_hidden_files_and_notes_are_kept`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** One more write of the index for each. Those of earlier releases are set aside once.
