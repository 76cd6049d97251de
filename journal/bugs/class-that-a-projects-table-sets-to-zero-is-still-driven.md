# A class that a project's table set to zero was still driven

**Who found it.** Independent testing of a planning office's work.

**How it showed.** The project had 3,900 trips for the table's 3,600.

**The cause.** A table's classes and times were taken from the cells that have trips.

**The fix.** The reader notes the classes and the periods that a table names and gives no trips.

**The test.** `zeros_end_their_trips_and_what_a_table_does_not_name_stays`.

**The cost.** None.
