# A repeated submission logged a lasting fault again

**How it showed.** In seeds 84002305 and 85012729 a repeat of a submission crossed its refusal, and the same lack of machines was logged twice.

**The cause.** What a run has logged was forgotten with a submission that was given up.

**The fix.** The coordinator remembers it for the last eight.

**The tests.** The kept cases `refused-submission-is-repeated` and `repeat-crosses-a-refusal`.

**The cost.** A submission that is refused again for the same reason adds no line to the log. Its client is told as before.

**Tried against it.** Its kept cases held in [variants with more faults](name-of-a-filed-tombstone-stays.md).
