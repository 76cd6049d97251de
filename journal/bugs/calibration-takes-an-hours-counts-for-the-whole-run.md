# `calibrate` set counts with no times against the whole of a long run

**Who found it.** Independent testing of the readers of files.

**How it showed.** A right demand of 1,800 trips was cut to about 900.

**The cause.** The question of which hours the counts are for was put only by `assign` and `validate`.

**The fix.** All three commands put it, with a draft of the answer.

**The test.** `every_command_asks_the_same_questions`, in `crates/cli/tests/end_to_end/tallies.rs`.

**The cost.** Counts that really are for the whole of a run of over an hour now need `period = "run"`.
