# A study was reported on from another study's record

**How it showed.** With another's `study.json` or `comparison.json` copied into the folder, `report` drew that one's verdict above this one's traffic, and exited with 0. Python gave
its figures. And `resume` left a study's `final/links.fgb` missing, or foreign if the folder had no checksums. With `--no-report` it left a run's foreign too.

**The cause.** Only tables were held to their checksums. The files beside a report were made again only if a checksum showed them to be wrong.

**The fix.** `report`, `compare` and Python hold the record to its checksum, or if it has none, to the digests of the runs in `chain-record.json`. `resume` writes it again. It also makes
again a report whose files are missing or unproved, and with `--no-report` it sets aside those that are not as they were written.

**The tests.** `a_study_or_a_comparison_is_not_reported_on_from_anothers_record` and `resume_leaves_no_layer_missing_or_foreign`, in `crates/cli/tests/end_to_end/whole_answers.rs`,
and `test_another_studys_record_is_not_taken_for_a_studys_own`.

**The cost.** A record that has been edited, if only in its layout, is refused until `resume`. The first `resume` of an earlier build's study makes the reports of its results folders again.

**Tried against it.** No sound record was refused by `report` or `compare`, in studies and comparisons of `bd93a2d`, `79c8876` and this build without its checksums, made sequentially and on workers. Python was not tried.
