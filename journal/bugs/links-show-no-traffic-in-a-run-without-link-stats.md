# Links showed no traffic in a run without `link_stats`

**Found by.** Independent testing of the clients.

**How it showed.** `links.fgb` and Python's `links()` had volumes of 0 for 30,003 traversals.

**Cause.** An empty tally was written as numbers.

**Fix.** Those fields are null, and a report against such a run lists no changes of links.

**Test.** `test_links_have_no_volumes_if_none_were_recorded` in `python/tests/test_folders.py`.

**Cost.** None.
