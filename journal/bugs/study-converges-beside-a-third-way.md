# A study converges too high where an incident lies beside a third, narrow way (open)

**How it showed.** An incident narrows a link of 40 m. Beside it lie a short, narrow way and a wide detour, and going round takes 92 vehicle-hours. Under four seeds the study converged
at 114 to 123, where `04323e0` converged at 92 to 100. Two more such forks, among 150 fresh ones, converged 31% and 38% too high, and `04323e0` said of both that they had not converged.

**Cause.** It came with [the rule for other full links](study-stays-at-two-short-bottlenecks.md) and [the drained ways](study-converges-beside-a-congested-detour.md).

**Why those stay.** The bugs that they mend were worse. Of the 150 forks, six converged over a quarter too high without them, at up to 2.2 times, and three do now, at up to 1.4 times.

**Test.** `testing/known-bugs/traffic/study-converges-beside-a-third-way` is expected to fail.
