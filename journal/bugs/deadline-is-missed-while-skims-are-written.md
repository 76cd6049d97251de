# A deadline is missed while skims are written

**Who found it.** The author of `--deadline`.

**How it showed.** A study of 40,000 intersections with skims for each minute was still writing them two seconds after a deadline of four.

**The cause.** Neither the skims nor a calibration's solver looks at the interrupt.

**The fix.** None: it is open. Stopping there is simple, but skims are not saved in parts. A study that now finishes a little late would be left
unfinished, and useless to `compare`, and one with short nights might never finish.

**The test.** `testing/known-bugs/clients/deadline-is-missed-while-skims-are-written/repro`, which is expected to fail.

**The cost.** None.
