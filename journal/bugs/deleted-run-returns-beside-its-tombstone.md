# A deleted run was listed beside its tombstone

**Found by** the simulator's seed 950063411.

**How it showed.** Two hosts had the tombstone, and a third gave a complete list with the run.

**Cause.** A guest that every backup predated brought the tombstone, which spread before the register had it.

**Fix.** It waits for the register. While that guest is off, nothing can know of it ([recorded-answers.md](../recorded-answers.md)).

**Test.** The case of this name in `testing/simulator/cases`, and `what_a_late_disk_brings_spreads_only_once_the_register_has_it` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** A late disk counts as heard one write later.
