# A road for authorized cars admitted all cars

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Cars took 120 s by a barred short cut, for 300.

**The cause.** One known word gave a use its meaning, unless that word was `vehicle`.

**The fix.** A use admits a class only if it is defined, or all of its words are understood. Otherwise it is refused where it could matter, with the remedy.

**The test.** `a_word_that_is_not_understood_admits_no_whole_class`, in the import's tests.

**The cost.** Such a use needs a row in `use_group.csv`.
