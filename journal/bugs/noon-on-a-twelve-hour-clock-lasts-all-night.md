# Periods on a twelve-hour clock are read as night, in silence

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A table by hours runs `11:00-12:00`, `12:00-1:00` and `1:00-2:00`. Of 390 trips, 130 left from 01:00, and 130 between noon and the next night.

**The cause, as it was.** `parse_span` in `formats/table/times.rs` and `Departures::read` run any end that is before its start on into the next day.

**The fix.** A period that begins before 13:00 and runs into the night is refused, if it would be six hours or fewer on a clock of twelve.

**The test.** `times_are_not_taken_for_the_nights` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** A true period from noon into the night must end at 25:00 or 1:00 AM.
