# Blocks of counts under titles were taken for days

**Who found it.** Independent testing of a planner's files.

**How it showed.** 500 cars and 100 trucks were each set against all 600 vehicles.

**The cause.** A title was passed over as a row with no count.

**The fix.** A title is refused if rows below it repeat the roads and times of rows above it, unless it names a day.

**The test.** `every_command_asks_the_same_questions`, in `crates/cli/tests/end_to_end/tallies.rs`.
