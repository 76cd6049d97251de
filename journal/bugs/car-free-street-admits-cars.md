# A car-free street admitted cars

**Who found it.** Independent testing of the fixes to the importer, one of which caused it.

**How it showed.** Cars took 120 s for 300.

**The cause.** `free` was taken for a word of payment.

**The fix.** It is one only beside `toll`, lone drivers or car pools.

**The test.** `a_word_that_is_not_understood_admits_no_whole_class`, in the import's tests.

**The cost.** `car-free` is refused until `use_group.csv` explains it.
