# `delete` gave up the only good copy of a damaged part

**Who found it.** Independent testing of the clients.

**How it showed.** With one bit of a footer flipped, `delete FOLDER` exited with 0, and readers refused the table for good.

**The cause.** A rule for tails, that a file begins with the right rows, excused whole parts too.

**The fix.** A part must match its hash, and a tail must have the bytes that its rows give ([the audit](../folder-audit.md)).

**The test.** `a_damaged_footer_or_scenario_bars_a_deletion`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** The parts are read three times.
