# Drafts keep only the motorcycles, or add up days

**Who found it.** Independent testing of planners' tables.

**How it showed.** A draft counted 12 vehicles for 1,200, added up the days of a week, and sent the trips under `7:00,8:00` out in one hour.

**The cause, as it was.** An unknown heading was suggested as all the vehicles, whatever stood beside it.

**The fix.** Beside classes it is one more class. Days give their mean, years their last, and a series of hours its periods, also where they are headed as ends. A draft is still only a suggestion: those for a taxi's fares, for `vph` over two hours and for `Car DM,Car DS` were not mended.

**The test.** `a_draft_gives_numbered_hours_their_periods` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and `a_road_is_counted_once_whatever_its_days_stations_and_classes_are_called` in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** None.
