# The freeing deleted the last manifest in a zone

**Who found it.** Independent testing of saved data.

**How it showed.** The only machine of zone b filled its disk, and a machine of zone a was rebooted. When zone a was lost, the surviving disk had every part, but `salvage` gave nothing.

**The cause.** The repair's manifest left out the full disk. The freeing spared that disk's pieces, since they were the only ones in their zone. But it still tidied, which deleted the old manifest as replaced,
by one that was not on this disk. An adopted run's linked files could lose their manifest in the same way, and so could a witness that had failed to write the new one.

**The fix.** Tidying is the only code that deletes a kept run's manifest. On a disk that lacks the saved manifest, it now keeps the last one that lists each piece there. A freeing removes the pieces first and tidies last,
and keeps the scenario with any other piece.

**The tests.** `a_disk_without_the_saved_manifest_keeps_the_last_that_lists_its_pieces`, `the_last_manifest_and_the_scenario_stay_for_as_long_as_a_part_does` and `a_zones_last_copies_keep_their_manifest`.
The simulator checks every removal of a manifest. The planted bug is `tidy-the-last-manifest`.

**What it cost.** Such a disk keeps one more manifest, and the state that it lists, until it takes a newer one or its pieces go.
