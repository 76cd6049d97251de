# `Total` on a divided road is set against one carriageway

**Who found it.** The developers, who had listed it as a known issue.

**How it showed.** A count of both directions seemed twice the model's.

**The cause, as it was.** `Total` was all that a link has, which is right on a one-way street.

**The fix.** It is passed over with a warning, as `Both` is, if another one-way link of the street runs beside it the other way. A network with no coordinates cannot show that.

**The test.** `a_total_is_not_set_against_half_of_a_divided_road` in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** None.
