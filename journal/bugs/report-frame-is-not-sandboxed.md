# A report could run scripts in the notebook that showed it

By reading: `show()` put a folder's `report.html` in a frame with no `sandbox`, so its scripts had the notebook's origin.

The frame now allows scripts and nothing else. The test is `test_a_report_cannot_reach_the_notebook_that_shows_it`.
