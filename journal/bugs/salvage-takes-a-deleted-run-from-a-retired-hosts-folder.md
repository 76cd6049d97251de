# Salvage took a deleted run from a retired host's folder

**Found by** independent testing of the operator's tools.

**How it showed.** It exited with 0, though three folders had the tombstone.

**The cause.** A deletion held only for folders with the same label, and the label changed with the hosts.

**The fix.** The cluster keeps its id. In the choice of a run, an offshoot's deletions also hold for its forebears' folders.

**The test.** `test_a_run_that_was_deleted_before_a_change_is_neither_adopted_again_nor_salvaged` in `testing/operations/test_hosts.py`.

**The cost.** None.
