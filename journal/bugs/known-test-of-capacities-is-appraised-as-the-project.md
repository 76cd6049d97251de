# A test of capacities was appraised as the project

**Who found it.** A review of the design, and then independent testing of a planning office's work.

**How it showed.** A comparison with `--capacities 80%` got a ratio of 3.62, for the real 0.81.

**The cause.** The option reached the appraisal only as the text of a warning.

**The fix.** `Judged::read` refuses such a folder. It names every field of what a comparison was asked, so a new one does not compile until it is considered there.

**The test.** `test_a_mistake_is_named_and_nothing_is_written`.

**The cost.** None.
