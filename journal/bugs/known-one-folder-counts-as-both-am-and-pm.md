# One folder counted as both the morning and the evening

**Who found it.** A review of the design, and then independent testing of a planning office's work.

**How it showed.** The ratio rose from 0.81 to 1.53, with a warning.

**The cause.** Only the times at which two periods start were compared, and those may be equal on different days.

**The fix.** Two periods are refused if they have one study or one scenario, in any years. So is a whole day beside one of its parts.

**The test.** `test_a_mistake_is_named_and_nothing_is_written`.

**The cost.** One study that stands for more of the year needs one row, with the sum of its `times_a_year`.
