# A total in a later column of the costs is added to its items

**Who found it.** Independent testing of planners' tables.

**How it showed.** The cost was doubled, and so were low, central and high estimates added up.

**The cause, as it was.** Only a row that began with `Total` was known as one.

**The fix.** Any table of an appraisal is refused if an unread column calls a row a total. So are rows of costs that differ only in which estimate they are.

**The test.** Two of the mistakes in `python/tests/test_appraisal.py`.

**The cost.** None.
