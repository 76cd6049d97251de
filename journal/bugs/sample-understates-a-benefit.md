# A sample understates the benefit of ending a queue that blocks others (open)

**How it shows.** Widening a bottleneck whose queue blocks a junction saves 658 vehicle-hours on all the trips, and 566 on a tenth. The
comparison warns, and its interval covers the 658.

**Cause.** Lest chance make queues, [a sample's link](../samples.md) saves up two headways and has some places to spare. A real queue gets
both too, so it is shorter and blocks the junction later. With neither, the tenth finds 649.

**What was tried.** Each rule ran on this case, on Kelheim, and on four networks at 10% and 2%.

| rule | the tenth finds | Kelheim's gap | Lima x3 at 2% (whole: 11,197 hours) |
|---|---|---|---|
| As it is | 566 | 0.9% | 11,475 |
| No headways saved, and no places to spare | 649 | 15.4% | 14,394 |
| A long link gives its spare places back once it has overflowed | 605 | 0.9% | 11,475 |
| … and saves up only one headway | 625 | 2.4% | 12,294 |

The rules that come within 8% keep a real sample from converging. The third halves the error and did no harm, but is still outside 8%. It
would change the rules under saved runs of samples, and has not been tried on projects, so it was not taken. It is the best start for
another attempt.

**Test.** `testing/known-bugs/traffic/sample-understates-a-benefit` demands 8%, and is expected to fail.
