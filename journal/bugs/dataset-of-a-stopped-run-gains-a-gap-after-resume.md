# A stopped run's `dataset` gained a gap

**Who found it.** Independent testing of the clients.

**How it showed.** After a resumption it gave 21,328 rows of 50,000, with no warning.

**The cause.** It held the tail's path, and a later tail took that name.

**The fix.** It holds the tail's bytes. It maps the parts of a study's run, which may be replaced too.

**The test.** The finder's script no longer shows it. The project has no test of its own for it yet.

**The cost.** Those fragments have no paths in the dataset's `files`.
