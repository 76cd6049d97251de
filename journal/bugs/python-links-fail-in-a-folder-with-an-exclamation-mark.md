# Python's `links()` failed in a folder whose name has a `!`

**Found by** independent testing of the clients.

**Cause.** geopandas takes such a path for one within an archive.

**Fix.** It is given the contents of `links.fgb`, which costs holding that file in memory.

**Test.** `test_links_are_read_whatever_the_folder_is_called`.
