# A column with many labels makes the import crawl before it is refused

**Who found it.** Independent testing of the importers under stress.

**How it showed.** A user's mistake: a column of ids has a heading that the dictionary takes for a class or a mode. Thousands of columns of classes, or of lanes in a file of counts, are slow in the same way. Once with 30,000 labels, and 4,000 took three seconds or more in 3 of 3 tries. With 100 the refusal comes at once.

**The cause, as it was.** `claims` in `reading/scope.rs`, and `Sums::search` in `reading/sums.rs`, compare every label with every other. The number of classes is checked only afterwards.

**The fix.** A column of modes or classes with over 256 labels is refused before any are compared. Thousands of columns are still compared in pairs.

**The test.** `labels_that_are_too_many_are_refused_before_they_are_compared` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None.
