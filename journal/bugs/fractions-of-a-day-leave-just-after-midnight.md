# A spreadsheet's times, as fractions of a day, are read as hours

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A spreadsheet's column of times is saved in the general format, or is read by a library as numbers. The 120 trips of 07:00 to 09:00 all left between 00:17 and 00:23.

**The cause, as it was.** `Departures::settle_unit` takes any column that stays within 28 for hours, even if it stays under 1. `--depart-unit` has no unit of days.

**The fix.** Departures that stay under 2 and have fractions are refused until `--depart-unit` says `hours` or the new `days`.

**The test.** `times_are_not_taken_for_the_nights` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** A list that truly ends before 02:00, in hours, needs the option.
