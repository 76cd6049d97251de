# A repeated adoption of format 0 overwrote good pieces unchecked

**Who found it.** A review of the code that keeps saved data.

**How it showed.** By reading.

**The cause.** Translated files were always copied. Linked ones never replaced a file, even a damaged one.

**The fix.** One rule serves both: a file is taken if the home lacks it, or has it damaged while the old folder's is intact.

**The test.** `a_folder_is_needed_while_the_home_lacks_a_piece_or_has_it_damaged` and `a_repeated_adoption_replaces_no_good_piece` in `crates/cluster/node/src/saved/adoption_tests.rs`.

**The cost.** None.

**What is left.** `tombstones-of-ID` is still not scrubbed. Every relabelled disk has a copy, and a late disk asks all the first hosts.
