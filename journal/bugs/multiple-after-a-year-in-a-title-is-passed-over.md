# A title's `thousands` was passed over after a year

**Who found it.** An independent tester, who tried to break the fix that brought it in. No release had it.

**How it showed.** Under `Vehicle trips 2024 (thousands)`, 3,000 trips were 3. And `$18/hour` in a title was taken to say that the trips were by the hour.

**The cause.** To spare `$9 million`, a multiple after any number was excused.

**The fix.** Only a singular is excused, and only straight after an amount that is no year. A rate after a price, a number or a length is not the traffic's.

**The test.** The two in `crates/models/traffic/import/src/formats/table/titles.rs`.
