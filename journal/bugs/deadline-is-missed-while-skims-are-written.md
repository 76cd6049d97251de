# A deadline is missed while skims are written

**Who found it.** The author of `--deadline`.

**How it showed.** A study of 40,000 intersections with skims for each minute was still writing them two seconds after a deadline of four.

**The cause.** Neither the skims nor a calibration's solver looks at the interrupt.

**The fix.** `Chain::stop_check` is asked before each of the skims' searches, and in each step of a calibration's solver. So Ctrl-C and `cancel` are heard there too.

**The test.** `a_study_stops_while_it_writes_its_skims`, in `crates/cli/tests/end_to_end/deadlines.rs`. The solver's stop has no test of its own.

**The cost.** It was left open at first, since skims are not saved in parts. A study that used to finish a little late is now stopped, and `resume` writes its skims from the start.
One whose skims take longer than any night needs a `resume` with no deadline. We chose the deadline, since it is the promise.
