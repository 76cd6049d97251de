# A signal plan for the evening jammed the morning

**Found by.** Independent testing of verdicts.

**How it showed.** A plan for 16:00 to 18:00 cost a morning study 1,022 hours.

**Cause.** Lane groups were fixed for the day, from all its plans together.

**Fix.** They are resolved for each spell. When they change, those who wait join the new ones.

**Test.** `rules_for_other_hours_or_for_nobody_change_no_row`, in `crates/models/traffic/model/tests/traffic/in_force.rs`.

**Cost.** Edition 5, and one event at each change of rules.
