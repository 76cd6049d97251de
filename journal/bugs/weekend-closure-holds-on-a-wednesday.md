# Weekend closure holds on a Wednesday

**Who found it.** Independent testing of the importer.

**How it showed.** Days headed `Mon` to `Sun` all held.

**The cause.** A missing column meant yes.

**The fix.** Abbreviations are read, and the run's day must have a column unless the table has no others.

**The test.** `other_words_for_the_same_give_the_same`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** None is known.
