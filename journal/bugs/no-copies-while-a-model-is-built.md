# No copies were made while a model was built

**Found by** reading the code.

**How it showed.** When the coordinator's machine was lost, its pieces had one copy until the successor had built the run's model.

**Cause.** Copies were ordered only as an epoch opened or failed.

**Fix.** They are also ordered once it has waited a second for its model.

**Test.** `copies_are_made_while_a_new_coordinator_builds_the_model` in `testing/simulator/tests/sim/offered.rs`.

**Cost.** Those pieces are sent twice.
