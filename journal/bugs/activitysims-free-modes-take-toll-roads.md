# Modes that chose not to pay take toll roads

**Who found it.** A review of the design, against ActivitySim's source.

**How it showed.** All 40 trips of `DRIVEALONEFREE` paid.

**The cause, as it was.** `free` and `pay` were mere words, and both classes were routed alike.

**The fix.** A list with both kinds is refused on a tolled network until `--free-modes` or the links' `allowed_uses` say which tolls they avoid. [Why there is no default](../activitysim.md#which-tolls-a-free-mode-avoids).

**The test.** `those_who_chose_not_to_pay_take_only_the_tolls_that_the_user_allows` in `crates/models/traffic/import/tests/import/activitysim.rs`.

**The cost.** Such an import needs one more option.
