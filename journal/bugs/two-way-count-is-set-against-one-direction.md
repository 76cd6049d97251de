# A count for `NB/SB` was set against one direction

**Who found it.** Independent testing of a planner's files.

**How it showed.** `calibrate` made about 1,800 trips of a right 1,200.

**The cause.** Any word that was not understood was taken for the link's own direction.

**The fix.** Two opposite points, and any word that begins like `both` or `two-way`, mean both directions. Where a link has a way back, another word is refused unless it is known to be one direction, or the file sets it against another on some road.

**The test.** `every_command_asks_the_same_questions`, in `crates/cli/tests/end_to_end/tallies.rs`.
