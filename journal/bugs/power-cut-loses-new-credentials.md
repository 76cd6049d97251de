# A power cut lost new credentials

**Who found it.** Independent testing of power cuts.

**How it showed.** After a cut that soon followed `tidewarp credentials`, the keys were gone, even on a file system with a journal.

**The cause.** Nothing was synced.

**The fix.** Each file is synced, and so is each folder that gained a name.

**The test.** `test_new_credentials_are_synced` in `testing/operations/test_credentials.py`.

**The cost.** Seven syncs.
