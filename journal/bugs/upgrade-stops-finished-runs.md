# Midway through an upgrade, finished runs were stopped

**How it showed.** Once the new build held office, finished runs whose holders still ran the old one were stopped with "no copy is left", though every holder was up and serving (F3).

**The cause.** A machine on another build cannot take part in a repair, and so counted as gone.

**The fix.** A run that is not at work is not stopped for missing pieces while one of their holders keeps greeting the coordinator from another build.

**The test.** `a_finished_run_is_not_stopped_while_its_holders_run_another_build` in `testing/simulator/tests/sim/upgrades.rs`.

**The cost.** If such a holder has in fact lost the piece, the run is stopped only once that machine has been upgraded.

**Tried against it.** Three real agents were upgraded in turn, 12 s apart, and four finished runs with a patience of 8 s kept their status and rows. In the simulator,
holders that were restarted late [had no patience left](upgrade-uses-up-a-runs-patience.md). That is mended.
