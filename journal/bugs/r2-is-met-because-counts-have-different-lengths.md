# R² was met because the counts had different lengths

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A model that was 25% to 35% out on every road had 0.898, where its hourly flows give 0.717.

**The cause.** R² and %RMSE were taken on vehicles, so they measured the counts' lengths.

**The fix.** They are taken on vehicles an hour, in a calibration too.

**The test.** `test_counts_their_sums_and_the_criteria`, in `python/tests/test_validation.py`. Its own calculation had shared the mistake.
