# A verdict was reached on another import's whole table

**Found by** independent testing of chains of commands.

**How it showed.** A study of 1,419 hours got a verdict on a table of 467, after `files.network` was pointed at a new import.

**Cause.** Any `all-trips.bin` with the same links and nodes was taken.

**Fix.** The file ends with its sample's checksum, and is used only with that sample. Otherwise the trips are cloned, and the verdict says so. Files from before version 10 must have the same roads and rules, and the right number of trips to within chance.

**Test.** `a_whole_table_serves_only_the_sample_that_was_thinned_from_it` in the import's `recovering.rs`.

**Cost.** 16 bytes. Two older imports with as many trips still cannot be told apart.
