# A district within another got no row

**Who found it.** Independent testing of a planner's tools.

**How it showed.** A city in which all trips start had no row if its county came first. Wards with no `name` were merged by their county.

**The cause.** A node went to the first outline around it, and a feature with no name went by its first property.

**The fix.** Districts that overlap by more than a border are refused, and so are unnamed features that differ but share their first property.

**The test.** Two cases of the test of bad files in `crates/cli/tests/end_to_end/measuring.rs`.

**The cost.** Each node is tried against every outline's bounds.
