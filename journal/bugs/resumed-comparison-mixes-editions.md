# A sample's comparison that another build resumes can mix two editions of the rules

This bug is open. No fix has been tried. It was found by trying to break [the editions](earlier-sample-ends-with-other-traffic.md), and `04323e0` has it too, at half the size.

**How it shows.** `bd93a2d` is killed between an iteration's loading of the project and that of the base. After `resume`, a link that nobody uses saves 2.8 vehicle-hours, give or take 33,
where either build alone finds 0, give or take 7. Nothing warns of it. Two kills of seven did that, and the interval covered the truth both times.

**The cause.** The rest of a comparison is run under this build's rules, so the two halves of that iteration differ in more than the project. It could keep to the edition of its finished loadings, as a study's `final` does.

**The test.** `testing/known-bugs/traffic/resumed-comparison-mixes-editions` is expected to fail.
