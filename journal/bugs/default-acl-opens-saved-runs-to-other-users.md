# A default ACL opened saved runs to other users

**Found by** independent testing of the guards, under stress and bad input.

**How it showed.** With `--data` under a folder that had a default ACL, another user read all 13 files of a run.

**The cause.** The agent relied on its umask, which a default ACL replaces. It closed `saved` only if that was there at its start, and never closed `saved-ID`.

**The fix.** One function, `create_private`, makes every folder of saved files, on a disk or in a `file://` store. It gives the mode 0700 and removes the inherited
default ACL, so the umask holds again for the files. At its start an agent closes all of its folders.

**The test.** `a_default_acl_opens_nothing_that_an_agent_saves`, which failed without the fix.

**The cost.** One `stat` for each write to a `file://` store.
