# A study can converge too high where both ways of a fork are congested (open)

**How it shows.** An incident leaves a short link and a narrow detour just enough room between them. The study converges at 242
vehicle-hours, 60 iterations reach 175, and drivers who each knew the faster way would take 114. Of [200 forks](study-converges-behind-a-short-bottleneck.md),
four more converged at 1.26 to 1.7 times that last measure. In the two of them that were iterated further, the hours stayed about where they were.

**Cause.** Both ways take about as long, so by means over five minutes nobody has anything to gain. But each run of drivers for one way
fills it, and starves the other. What that costs depends on the order of single vehicles, which the link times do not hold.

**What was tried,** on 306 forks, of which ten converged too high under the rules of that moment. Demanding two clear iterations in a row caught none.
Refusing an iteration with a tenth more hours than an earlier one of small gap caught three, and kept five right ones from converging.
Adapting the step to hours in place of the gap, and weighing the queue by the ratio of the two capacities, only changed which forks failed.

**Test.** `testing/known-bugs/traffic/study-converges-beside-a-congested-detour`, which is expected to fail.
