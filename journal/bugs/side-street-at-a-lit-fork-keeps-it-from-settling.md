# A side street at a fork's signal kept it from settling

**Who found it.** Independent testing of the fix to [signals on both ways](signals-on-both-ways-converge-a-third-short.md), which brought it about.

**How it showed.** A fork and both its ways have signals, and 150 of 1,639 trips come from its side street. The gap was 3.69% after 60 iterations, and six of seven variants did not converge either.
It is now 0 after 3, and eleven variants converge in 3 or 4.

**The cause.** A vehicle at a red is booked out up to 90 s ahead, and the fork's clocks got it at once. Drivers who had green then took its way to be busy until after their own red.

**The fix.** Clocks get vehicles in the order in which they cross. Those booked at a signal plan are kept aside until then, and a driver counts only the ones who cross earlier.
Signals without a plan, as in the synthetic city, are as they were in `9ef12375`.

**What was tried.** With sparing choice, six of eight converged. With the ways' crossings on record, one did.

**A related case.** With 150 of 2,000 trips from the side street of [another fork](lit-fork-with-joined-ways-converges-a-third-short.md), a study converged with 271 hours, and 107 drivers on the longer way.
`9ef12375` gives 325 hours, with 51 there. It now has 345, and none.

**The test.** `drawn::true_gaps::so_has_one_with_a_side_street_at_the_forks_signal`.

**The cost.** Studies with a signal plan at a fork have other digests. Each choice there goes through the booked vehicles again, which was not timed.
