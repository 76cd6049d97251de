# Medium and heavy trucks were taken for metres and hours

**Who found it.** Independent testing of the fixes.

**How it showed.** `Car`, `Truck (M)` and `Truck (H)` made 100 trips for 140. `capacity (LOS C)` was refused.

**The cause.** A letter in brackets was a unit whenever it could be one: metres, hours or cents.

**The fix.** Capitals that tell apart all the columns of one mode are no units. A small letter beside that mode's own column still is one, and any other case is refused. A letter after `LOS` or `service` is a name, as it is after `option`.

**The test.** `a_letter_in_brackets_may_name_a_class` and `no_trip_is_lost_to_a_word_of_its_heading`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** A lone `Truck (H)` must be spelt out.
