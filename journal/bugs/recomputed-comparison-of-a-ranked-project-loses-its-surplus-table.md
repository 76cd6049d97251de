# `resume --recompute` took `surplus.csv` out of a ranked project's comparison

**Who found it.** Independent testing of rankings and of work that goes on from them.

**How it showed.** The command exited with 0, and the table was only in `set-aside`.

**The cause.** Old outputs are spared until the first run is made. All iterations were borrowed, so the table was not written, and the old one was set aside afterwards.

**The fix.** Borrowing a run counts as beginning the work.

**The test.** `test_work_that_goes_on_from_a_ranking_is_whole_if_that_loses_its_tables_or_it_is_recomputed`.

**The cost.** None. The ranking's runs are still taken over.
