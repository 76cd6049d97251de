# A study's dataset broke when the study was taken further

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** Datasets of a study's own tables gave other rows, or failed.

**The cause.** Only the files of the runs within a study were held open.

**The fix.** So are the study's own.

**The test.** `test_a_dataset_keeps_its_rows_when_the_study_is_taken_further`, in `python/tests/test_studies.py`.

**The cost.** None.
