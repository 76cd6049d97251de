# `adopt` revived a run that was deleted before a change of hosts

**Found by** independent testing of the operator's tools.

**How it showed.** `runs` advised adopting it again, and it was then served.

**The cause.** A change of hosts took the tombstones out of the catalog.

**The fix.** They stay there. Those that an earlier release took out also keep a run from being adopted.

**The test.** `test_a_run_that_was_deleted_before_a_change_is_neither_adopted_again_nor_salvaged` in `testing/operations/test_hosts.py`.

**The cost.** None.
