# A report could run scripts in the notebook that showed it

By reading: `show()` put a folder's `report.html` in a frame with no `sandbox`, so its scripts had the notebook's origin.

The frame now allows scripts and nothing else. The test is `test_a_report_cannot_reach_the_notebook_that_shows_it`.

**Tried against it.** By reading only: the page is escaped as an attribute, the frame has no origin, forms or pop-ups, and the
progress bar escapes the program's lines. Text from a folder reaches a report only as JSON with `<` escaped.
