# Late cancel leaves a run to repair for ever

**Found by** independent testing of saving.

**How it showed.** The metric stayed at 1 on a sound cluster.

**The cause.** An unpublished last manifest was news to the check, but no repair would take it up.

**The fix.** Both use `is_left_unpublished`. See [one-account.md](../one-account.md).

**The test.** Its reproducer on real agents no longer shows it. The project has no test yet that was seen to fail without the fix.

**The cost.** None.
