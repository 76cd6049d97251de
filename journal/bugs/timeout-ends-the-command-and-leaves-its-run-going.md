# `timeout` ended the command and left its run going

**Who found it.** Independent testing of the clients.

**How it showed.** A third of the commands died with no summary.

**The cause.** `timeout` sends its signal twice, and the second was taken for an impatient Ctrl-C.

**The fix.** Signals within 150 ms of the first are that one.

**The test.** `a_signal_that_comes_twice_at_once_stops_the_run_in_order`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** One sleeping thread.
