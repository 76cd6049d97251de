# Seven leads about drafts and costs

**Who found it.** An independent tester, who wrote 150 tables of trips and counts with known totals, and 47 for appraisals.

**How it showed.** Drafts took `vph` and `trips_per_hour` over two hours for all the trips, added a running total and a taxi's fares to them, and kept one of the hours `[7, 8)` and `[8, 9)`. The draft for `entry_time,exit_time` stated two departures, and was refused.
In an appraisal, a build that went on for years after the opening passed for finished, one item's maintenance replaced another's with no remark, and a title that said cents was passed over.

**The cause.** A unit counted only in brackets, each column of times was judged alone, and late capital was judged a year at a time.

**The fix.** Those headings are flows by the hour, the intervals become periods, and only one column is drafted as the departure. Capital is added up over three years, the maintenance is remarked on, and the title is refused.

**The test.** `a_flow_by_the_hour_is_not_drafted_as_all_the_trips_of_two` and the cases before it in `crates/models/traffic/import/tests/import/doubtful_tables.rs`, and `python/tests/test_appraisal.py`.

**Not mended.** A draft still adds up rivals such as `Car DM` and `Car DS`, and takes a list's `passenger_count` for vehicles. It marks those lines to be checked.
