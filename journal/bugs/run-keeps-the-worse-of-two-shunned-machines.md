# A run that needed one of its shunned machines always took the same

**How it showed.** In seed 85020501 one machine was shunned for three decayed files, and another killed workers. The run needed the memory of one, took the
second every time, and stopped. In 85024812 it kept a machine whose reads failed, beside one that was well again.

**The cause.** Among shunned machines it chose by their order in the list, and one that was not chosen could not clear itself.

**The fix.** It keeps those that failed longest ago, so each gets a turn. One that then does well while another fails is shunned no longer.

**The tests.** The kept cases `run-needs-one-of-two-shunned-machines` and `shunned-machines-are-well-again`, and unit tests in `triage.rs` and `suspects.rs`.

**The cost.** None.

**Tried against it.** Its kept cases held in [variants with more faults](name-of-a-filed-tombstone-stays.md).
