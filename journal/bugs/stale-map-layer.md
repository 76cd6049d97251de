# A map layer of an unfinished run outlasted `resume`

A `links.fgb` that was made half way stayed beside the finished results, and Python's `links()` gave its totals.

A model now names the files that its report writes. They and the page are removed when `resume` takes the summary away, and again
when a new summary is written. `report` makes a layer that is there again, and starts over if the run ended meanwhile. Python
makes it again while there is no summary. The test is `what_was_made_from_part_of_the_rows_does_not_outlast_resume`.

**Tried against it.** A study's page outlasted `resume --recompute --no-report`. It is now removed when the work begins again,
which `a_study_is_not_reported_on_from_files_with_other_rows` checks. Python makes a layer again if it is not as it was written.
