# A lone machine kept the office, and stopped runs that two others had whole

**Who found it.** The simulator, with seed 8420004043.

**How it showed.** All three hosts were destroyed, and one of three machines that had joined was cut off from the others. It stopped a run since "no copy is left of the last manifest".

**The cause.** A challenger counted only the listed hosts that it could reach. Each side reached none, so they tied, each gave way once, and the lone one happened to be last.

**The fix.** A challenger that reaches no host also calls up to 16 other machines. It counts those if the coordinator is no host either, and hears fewer. So two sides cannot take turns, and a coordinator among the hosts is challenged as before.

**The test.** `testing/simulator/cases/lone-guest-outlasts-two.ron`.

**The cost.** Up to 16 more calls each 0.7 s, from an unlisted machine that is cut off from every host.
