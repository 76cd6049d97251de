# Lanes for all purposes were taken for totals

**Who found it.** Independent testing of the fixes.

**How it showed.** With lanes named `all purpose 1` and `all purpose 2`, 1,000 trips were calibrated to 505.

**The cause.** A lane's name was judged by its first word.

**The fix.** It is a total only if all its words fit one. A name such as `T+R` is refused only if all its parts are counted too.

**The test.** Cases in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** None.
