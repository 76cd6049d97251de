# `surplus.csv` put an apostrophe before a zone such as `-4`

**Who found it.** Independent testing of the connectors.

**How it showed.** The zone came back from Python as `'-4`, and did not join with other tables.

**The cause.** It was guarded as text and not as an id, and Python read the file as it stood.

**The fix.** It is written as an id, and Python takes any apostrophe off both names.

**The test.** The tests of `test_surplus.py`, whose second zone is `-3`.

**The cost.** None.
