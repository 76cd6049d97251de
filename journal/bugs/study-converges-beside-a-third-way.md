# A study converges too high where an incident lies beside a third, narrow way (open)

**How it showed.** An incident narrows a link of 40 m. Beside it lie a short, narrow way and a wide detour, and going round takes 92 vehicle-hours. Under four seeds the study converged
at 114 to 123, where `04323e0` converged at 92 to 100. Two more such forks, among 150 fresh ones, converged 31% and 38% too high, and `04323e0` said of both that they had not converged.

**Cause.** It came with [the rule for other full links](study-stays-at-two-short-bottlenecks.md) and [the drained ways](study-converges-beside-a-congested-detour.md).

On this fork, leaving out the drained ways gave 99 to 117. The other two stopped saying that they had converged once both halves of the rule for other full links were left out.

**What was tried.** A link off the driver's route counted as full at a quarter of a full link's delay, and a way round with a full link counted again. This fork then ended at 98, and none of the 150 converged high.
Of 120 forks of the kinds that those rules were chosen on, one ended high where seven do, and `study-swings-between-short-bottlenecks` passed. But 120 more fresh ones had the same counts either way,
with one that converges high. And `they_stay_if_one_of_the_two_is_faster_than_the_detour_even_then` failed, with 936 hours for 843. So it was not kept. It is the place to go on from.

**Why those rules stay.** The bugs that they mend were worse. Of the 150 forks, six converged over a quarter too high without them, at up to 2.2 times, and three do now, at up to 1.4 times.

**Test.** `testing/known-bugs/traffic/study-converges-beside-a-third-way` is expected to fail.
