# A report left penalties and unfinished trips out of links' delays

**Found by** a developer, reading. A link that was shut until the run's end had no delay on the page or in `links.fgb`, and neither had a turn's penalty.

**Cause.** Both summed `link_stats`, which has only the vehicles that left a link, and only their time on it.

**Fix.** A run with penalties or unfinished trips is driven again for its [ledger](../ledger.md), which has the rest.

**Test.** `recount::every_figure_of_a_link_equals_a_recount` now checks the page too.

**Cost.** That drive, which takes a few seconds at most after a run. Beyond 15 million events the page says what it leaves out, until `tidewarp report` is run. A generated city of that size needs `measure`.
The map's speeds are still those of the vehicles that left.
