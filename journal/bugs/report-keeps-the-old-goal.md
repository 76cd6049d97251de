# `report.html` kept the old goal

**Who found it.** Independent testing of folders, as a lead.

**How it showed.** After `resume --gap` with a goal that was already met, and `--no-report`. Without that option the page was renewed.

**The cause.** That path changed `study.json`, and left what had been made from it.

**The fix.** The page is removed first, or set aside if it was edited.

**The test.** `no_report_outlasts_its_goal` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**The cost.** None.
