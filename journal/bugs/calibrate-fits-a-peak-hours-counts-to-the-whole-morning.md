# `calibrate` fitted a peak hour's counts to the whole morning

**Who found it.** Independent testing of a planning office's work.

**How it showed.** A right demand fell from 3,350 trips to 2,200, and all held-out counts passed.

**The cause.** The question of which hours the counts are for was put only by `assign` and `validate`.

**The fix.** All three commands put it, with a draft of the answer.

**The test.** `every_command_asks_the_same_questions`, in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** Counts that really are for the whole of a run of over an hour now need `period = "run"`.
