# A calibration ignored the weights among one road's counts

**Who found it.** An independent tester, who tried to break the fix that brought it in. No release had it.

**How it showed.** A count of 840 with a weight of 0.01, beside a trusted one of 600, raised the demand from 1,200 trips to 1,439.

**The cause.** When [each road came to weigh once](calibration-weighs-a-road-by-its-days.md), its days were averaged alike. A test that showed this had not been run before the change landed.

**The fix.** The mean, and the middle day against which odd ones are judged, go by the weights.

**The test.** `counts_may_be_of_a_class_a_period_or_a_screenline` in `crates/cli/tests/end_to_end/calibrating.rs`.
