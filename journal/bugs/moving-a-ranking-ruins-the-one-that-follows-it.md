# Moving a ranking ruined the one that followed it

**Who found it.** Independent testing of rankings and of work that goes on from them.

**How it showed.** The new ranking made all its iterations, and then stopped for a missing table at every `resume`.

**The cause.** A borrowed run whose tables could not be read was entered as discarded. Only a later run's inputs were made again, and not what the command reads itself.

**The fix.** `Chain::retrieve` makes it again, for the command and for a results folder alike.

**The test.** `test_work_that_goes_on_from_a_ranking_is_whole_if_that_loses_its_tables_or_it_is_recomputed`.

**The cost.** The time to make those runs.
