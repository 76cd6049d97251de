# The stream of a cancelled run said "stopped" before its last saved row

**How it showed.** In the check of the promises, both holders of one part were off for a moment. The stream gave 1,024 of 23,842 saved rows and then the cancel's
reason, and asking again gave 410 (H9). A reader would take those for all the rows.

**The cause.** Any failure to get a part of a stopped run was reported as the stop, even a lack of room for the answer.

**The fix.** It gets 503, and an open stream tries again. Only a run that has stopped for want of pieces or machines reports that stop at the gap.

**The test.** `a_stream_does_not_say_cancelled_while_saved_rows_are_out_of_reach` in `crates/cli/tests/cluster/api.rs`.

**The cost.** A cancelled run whose part is lost for good gets 503 there for ever, with the names of the holders.

**Tried against it.** The first case was run twice more on five agents, and gave `unsure` and then 503. By reading, a run that has stopped for want of pieces or machines
reports that stop at any gap, even one whose holders are only away.
