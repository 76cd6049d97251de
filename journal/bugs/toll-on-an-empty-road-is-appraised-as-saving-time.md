# A toll that only ended trips was appraised as saving time

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A charge of 9 on an empty road cost 3,084 a morning by its verdict. The appraisal made that a gain of 506, and a ratio of 17.8.

**The cause.** An elastic trip had its exact worth, but half of the toll was taken for the part of that which is money. The rest passed for hours, which the office prices higher than the routes do.

**The fix.** The worth is split at the point on the way from the usual time and tolls to the present ones at which the trip is just made. A verdict of release 0.7 with such trips gets no ratio. See [the entry on sound ratios](../sound-ratios.md).

**The test.** `test_time_and_money_are_those_that_each_traveller_gains`, on drawn tolls, speeds and classes.

**The cost.** None.
