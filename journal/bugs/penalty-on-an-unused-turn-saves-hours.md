# A penalty on an unused turn saved hours

**Found by.** Independent testing of verdicts.

**How it showed.** A penalty of 120 s on a turn with no traffic saved 57 of 426 vehicle-hours.

**Cause.** A link had room for its longest penalty at all times, for everyone.

**Fix.** A vehicle borrows a place while it serves a penalty, if the link is too short to keep its capacity otherwise.

**Test.** `rules_for_other_hours_or_for_nobody_change_no_row`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5, and one more event for each vehicle that borrows.
