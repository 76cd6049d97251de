# An id without quotes lost its underscore

**Who found it.** Independent testing.

**How it showed.** `links = [1_2]` named the link 12.

**The cause.** TOML reads `1_2` as a number, which was then printed again.

**The fix.** A number keeps its spelling for `Setting::identifier`. Incidents of editions before 5 keep the old reading, so their runs still verify.

**The test.** `an_identifier_keeps_its_spelling`, in `crates/engine/model/tests/scenario.rs`.

**The cost.** `1_000` no longer names the link 1000.
