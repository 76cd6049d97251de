# An edit of a split road went to the closed link

**Who found it.** An independent tester, who looked for second cases of a fixed bug.

**How it showed.** A project put a new junction on a street, and raised the street's speed. It saved 30 hours for 130, with no warning.

**The cause.** Names and streets led to the closed link, and never to [its pieces](road-that-is-split-as-the-guide-says-loses-its-rules.md).

**The fix.** Changes, widenings, restrictions and timed closures are for the pieces. A toll or a ban cannot just be repeated on each, so it is refused, with their names.

**The test.** `an_edit_of_a_road_that_the_project_splits_is_for_its_pieces` in `crates/cli/tests/end_to_end/road_rules.rs`.
