# A rebuilt piece of a toll road charged twice

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** A faster middle piece made 8.3 hours 30.5, where it saves 0.56.

**The cause.** No paid turn led from an added link.

**The fix.** It becomes [a piece of the toll road](unpriced-piece-makes-a-toll-road-charge-twice.md).

**The test.** `crates/cli/tests/end_to_end/toll_roads.rs`.

**The cost.** A replacement that is meant to be free needs a `[[toll]]` of 0.
