# A direction's total was added to its lanes

**Who found it.** Independent testing of the fixes.

**How it showed.** With `EB 1`, `EB 2` and `EB Total`, 600 right trips were calibrated to 895.

**The cause.** Only the first word of a lane's name could make a sum of it.

**The fix.** Any such word puts the row to [the same test of its figures](all-other-lanes-are-taken-for-the-whole-road.md). A supposed lane such as `All through lanes` is refused if it equals a sum of others.

**The test.** Cases in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** `HOV total` beside lanes `1` and `2` is refused. A sum whose name has no such word is still added, since a lane may equal two others by chance.
