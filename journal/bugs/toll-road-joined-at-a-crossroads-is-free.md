# A toll road was free from a crossroads

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** 100 cars paid 0 for 300.

**The cause.** Only a link could be charged, and not a turn.

**The fix.** Every piece has the toll, with the turns that have already paid it. [The design](../imports-without-guesses.md) has the reasons.

**The test.** `each_passage_of_a_drawn_toll_road_pays_once`, in the import's tests.

**The cost.** Version 10 of `network.bin` gains a field. Searches have a vertex for each link of a toll road.
