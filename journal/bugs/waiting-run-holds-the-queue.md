# A run that waits for its pieces keeps others queued (open)

**How it showed.** In seed 84000473 a run with every machine lost some pieces, and waited out a patience of two minutes. The next run stayed queued, on idle machines.

**The cause.** An allotment is kept until its run ends or stops.

**No fix has been tried.** The run could give its allotment back while it waits, but must then queue for a new one when its pieces return.

**The test.** `a_run_that_waits_for_pieces_keeps_no_other_in_the_queue` in `testing/simulator/tests/sim/known_bugs.rs` is expected to fail.
