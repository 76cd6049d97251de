# A road for goods vehicles admitted cars

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** Cars took 120 s for 300, by a link for `goods vehicles` or `no cars`. And `sov_toll` and `standard car`, which `9ef12375` took, were refused.

**The cause.** Words that are harmless beside `trucks` passed beside `vehicles` too. `no cars` was split into two uses.

**The fix.** Those words are understood only beside a kind of vehicle. An exception that names one of the classes stays one unknown use. Words of payment are understood unless the classes have them.

**The test.** `a_word_that_is_not_understood_admits_no_whole_class`, in the import's tests.

**The cost.** Such uses are refused until `use_group.csv` explains them.
