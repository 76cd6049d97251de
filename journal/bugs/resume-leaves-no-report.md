# `resume` of a finished folder made no report

It returned before the report, so one that a power cut had left empty stayed so.

It now makes the report again, with any map layer, and both are synced before they are named. The test is
`resume_makes_the_report_of_a_finished_run_again`. The cost is that `resume` replaces a page that `report --against` made.

**Tried against it.** Runs, studies and comparisons were killed at about 400 points, some after the summary, and each had its
report after `resume`. Two had [no timeline](killed-run-lacks-its-timeline.md).
