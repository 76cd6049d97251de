# An interim generation took a used id, and one run was lost

**Who found it.** Independent testing of the operator's tools, after the cure of identity.

**How it showed.** While a new host was awaited, another scenario was accepted under a finished run's id. When the host came, only one of the two
remained.

**The cause.** The interim generation knew nothing of the folders that it was to join.

**The fix.** It answers 503 for an id that any other folder on the disk has had.

**The test.** `test_runs_that_are_taken_while_a_host_is_awaited_get_new_ids_and_outlast_its_replacement`, in `testing/operations/test_hosts.py`.

**The cost.** Each such submission reads the other folders' catalogs. An id that only absent disks have is not seen.
