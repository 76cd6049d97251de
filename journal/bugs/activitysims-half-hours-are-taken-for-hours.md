# ActivitySim's half-hours are taken for hours

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** Periods 7 to 12 moved a peak of 06:00-09:00 to 07:00-13:00, and halved its flow.

**The cause, as it was.** Any column that stayed within 28 was guessed to be hours.

**The fix.** The day must show it: the trips, or the tours beside them, must end between 17 and 28. Otherwise the list is refused. A list with only one or two numbers, and no tours that end later, is still taken for the hours of a peak, as a listed guess.

**The test.** `numbers_are_hours_only_if_the_day_shows_it` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** A morning's hours with no tours beside them need `--depart-unit hours`. With no such option, the tours are read once more.
