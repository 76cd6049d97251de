# Salvage gave up a disk for one unreadable file of its catalog

**Found by** independent testing of the operator's tools.

**How it showed.** The one disk that was left had every piece, and `salvage` copied none.

**The cause.** The catalog, which only says what was deleted, had to be read before a folder was used at all.

**The fix.** Its error is a doubt about the choice of a run, and the folder is used.

**The test.** `an_unreadable_catalog_hides_no_part_but_leaves_in_doubt_which_run_is_the_latest` in `crates/cli/tests/end_to_end/salvaging.rs`.

**The cost.** A run that is named may be salvaged though the unreadable file has its deletion.
