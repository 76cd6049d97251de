# A tie shut out the disks of half of the hosts

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two of four hosts were left out while a run was deleted, and were listed again. Another run, with parts only on them, stopped.

**The cause.** A related folder either joined or gave nothing. One run in dispute kept out the files of every other. So did the folders of an offshoot that lost.

**The fix.** Such a folder stays whole, and [lends](../generations.md#a-folder-that-cannot-join) its files of the runs that both sides keep.

**The test.** `test_the_losers_of_a_tie_stay_whole_and_lend_the_only_copies_if_they` in `testing/operations/test_generations.py`.

**Found on the way, by reading.** A guest that restarted with no host in reach judged a disputed folder against nothing, and took it in with its deletions. It now counts its own
home's catalog too. `a_cluster_that_began_with_copies_of_anothers_disks_does_not_take_its_later_deletions` ends with such a restart.

**The cost.** An agent that finds files to take starts again within its process. While it has such a folder, it asks the first hosts for their ids every 10 s.
