# A ranking that was resumed after an upgrade judged new projects by the old model

**Found by** independent testing of the operator's tools.

**How it showed.** A widening that was added to it saved 416 hours, where this build gives 228.

**Cause.** Work may not go on from an earlier release's ranking, and that was told by its runs. Starting again replaces those, but keeps the edition and what the old release made of the projects' files.

**Fix.** The record notes which method began it, and starting again leaves that alone.

**Test.** `nothing_goes_on_from_a_ranking_that_an_earlier_release_began`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** `chain-record.json` has a new key, `begun_by`.
