# A folder with a part missing was read in silence

Python skipped a missing part's rows, `report` stopped at the gap, and `resume` did not mend a study. A user's `trips.parquet`
doubled Python's table. None of them looked at the summary.

Both readers now count the rows in the parts' footers against the summary, and `report` of a finished run also checks the digest.
`resume` reads a study's results folders in full, and mends one by a sequential run from its own request. The tests are
`a_finished_folder_that_lacks_a_part_is_not_reported_on_and_is_mended` and those of `test_folders.py`. The cost is that `report`
reads every row once more, on one thread.

**Tried against it.** A part was replaced by another with as many rows. That [broke it](readers-take-other-rows.md) for `follow`,
Python, and the report of a study or a stopped run.
