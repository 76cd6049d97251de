# Rows that repeat one trip's or one vehicle's id each get a car, in silence

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A list of persons' trips has the `vehicle_id` that they share. Sixty persons in 30 cars got 60 cars.

**The cause, as it was.** `Survey::new` takes every column of ids as read, and `columns::read` looks for no twins in a list.

**The fix.** A list is refused if over 2% of the rows that would get a vehicle repeat an id with its zones and departure. Ids that are numbered within a household repeat by chance in fewer.

**The test.** `what_no_role_can_mend_is_refused_with_no_draft` in `crates/models/traffic/import/tests/import/doubtful_tables.rs`.

**The cost.** A list keeps 16 more bytes for each row while it is read, and is sorted once. The user must delete the repeated rows.
