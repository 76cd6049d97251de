# A saved draft is refused beside the `--occupancies` that it was made with

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** The ActivitySim guide's command meets an unknown mode, and the user saves the draft. The second import exits with 2.

**The cause, as it was.** `Survey::settle_labels` counts an option as used only for labels that are not stated, and the draft states them all.

**The fix.** An option that agrees with the statement counts as used.

**The test.** `a_draft_is_taken_beside_the_occupancies_that_it_was_made_with` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None.
