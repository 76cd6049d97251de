# A table by hour and purpose still loses its volume, and so does one headed `pcu` or `persons`

**Who found it.** Independent testing of the fixes of tables.

**How it showed.** `origin,destination,depart,purpose,journeys` gives 120 trips for 2,400; `origin,destination,hour,pcu` 60 for 1,200; `trip_id,...,period,persons` 30 for 600 persons.

**The cause, as it was.** `doubt_counts` needs `repeated_pairs == 0`, which an unread `purpose` defeats, and never asks about a `Sense::Measure` such as `pcu`, or about persons.

**The fix.** Rows look summed also if only a column of known parts tells their twins apart. Car units and persons are then asked about too.

**The test.** `each_doubt_is_named_and_its_draft_gives_the_likely_trips` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** None beyond [that of the doubts](../doubts-of-lists.md).
