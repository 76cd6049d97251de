# The loss of another machine restarted a lone worker that was loading

**Who found it.** Independent testing of the engine.

**How it showed.** A worker that had been building its tiles for 13 s began again when the machine with its second copy was lost. After 4 s it did not.

**The cause.** The failure of an epoch that is older than the worker timeout lengthens that timeout. The next epoch took a worker over only if all its settings were equal.

**The fix.** The timeout is left out of that comparison, since only the agent uses it. The worker is then held to the new epoch's.

**The tests.** `a_worker_that_has_been_loading_for_longer_than_its_timeout_outlives_the_loss_of_another_machine` in `testing/simulator/tests/sim/storms.rs`.

**The cost.** None.
