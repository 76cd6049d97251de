# A new fault that follows a cure is blamed with the old one

This bug is open. It was found in one of 319 variants of [a kept case](cured-machines-failures-still-count.md), and `442a910` has it too. Nothing is lost, and `resume` finishes the run.

**How it shows.** Workers die on four machines for 17 s. They are cured just as the coordinator's relay is filtered, so the next epoch takes 9 s to fail. The run is then stopped for failing again and again.

**The cause.** Failures count afresh once a dying machine says that it is well, and these had not yet tested themselves again.

**What was considered, and not built.** The count could also start again after a failure in which no worker died. Two faults that take turns would then put the stop off for ever.

**The test.** `a_new_fault_that_follows_a_cure_is_given_its_own_tries`, among the simulator's tests, was expected to fail while the bug was open.

**Mended since.** The count starts again after a failure in which no worker died, but only once between two checkpoints. The case needed a filtered relay, which no longer exists, and no variant with another fault showed the bug, so only a unit test guards this.
