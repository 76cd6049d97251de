# A segment that vanished while the catalog was read counted as empty

**Who found it.** A review of the code that keeps saved data.

**How it showed.** By reading: one host could tell another of no deletions while it was being relabelled.

**The cause.** A file that was replaced between the listing and its reading was taken for damaged.

**The fix.** The reading begins again if such a file is no longer listed. Retired tombstones are read after the catalog that they come from.

**The test.** `a_segment_that_is_replaced_while_it_is_read_hides_no_deletion` in `crates/engine/catalog/tests/catalog/copies.rs`.

**The cost.** One more listing if a segment is damaged.
