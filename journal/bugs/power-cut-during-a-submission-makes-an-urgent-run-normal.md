# A power cut during its submission made an urgent run a normal one

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** The first manifest was on the disks, and the catalog did not yet have the run. After the power cut it waited behind a normal run without end.

**The cause.** An entry that is made from manifests has no settings, so the queue took the defaults. The run learnt its own only in its turn.

**The fix.** Such a run gets an epoch at once, which reads its manifest and then asks the queue. A first fix took the settings from a repeat of the submission. That did nothing if the client had gone, and could bring back settings that had been changed since, so it is deleted.

**The test.** `a_run_that_only_its_manifests_tell_of_has_an_epoch_though_it_is_not_its_turn` in the coordinator.

**The cost.** One more epoch for each such run.
