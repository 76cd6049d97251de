# `volume_over_capacity` counted a truck as a car

**Found by.** Independent testing of traffic and its measures.

**How it showed.** A link with a queue for three hours had 0.69.

**Cause.** Vehicles were divided by a capacity in cars.

**Fix.** [The ledger](../ledger.md) has each vehicle of another size.

**Test.** `every_figure_of_a_link_equals_a_recount` in `crates/cli/tests/end_to_end/recount.rs`.

**Cost.** `measure` drives the run again.
