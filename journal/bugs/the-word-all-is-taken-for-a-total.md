# The word all is taken for a total

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** A table with the purpose `All other` was refused for holding a total.

**The cause.** One word `all` made a name a sum.

**The fix.** Its other words must all speak of traffic, and none may be `other`.

**The test.** `no_trip_is_lost_to_a_word_of_its_heading`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** Rows of totals under `all` and an unknown word are added up.
