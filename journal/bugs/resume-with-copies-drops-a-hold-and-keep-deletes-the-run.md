# `resume --copies` dropped a hold, and `--keep` then deleted the run

**Who found it.** Independent checking of clients' records against the promises.

**How it showed.** A held run was resumed with `--copies` just as a checkpoint was being saved. It lost its hold, and was deleted once it had finished. By reading, a failed read of etcd did the same. A hold that failed for want of machines also left the run to `--keep`.

**The cause.** The client sent all the settings in its folder. The HTTP layer laid them over the run's, and took the defaults for the rest whenever it was unsure of those. The hold and the priority were among the rest.

**The fix.** A command carries only the settings that it names, as a `SettingsPatch`, and the run's job lays that over the settings which its epoch finds. The guesses of the client and of the HTTP layer are deleted. A hold that has been asked for spares its run from the moment that it is entered, even if it then fails. [The design](../named-settings.md).

**The test.** `a_resumption_that_names_all_the_tuning_keeps_the_hold_and_the_priority` in `crates/cli/tests/cluster/new_settings.rs`, and `a_hold_that_has_failed_spares_its_run_until_it_is_withdrawn` in the coordinator. The simulator draws single settings, and catches the planted bug `reset-what-is-not-named`.

**The cost.** A run whose hold has failed stays until the hold is withdrawn or the run is deleted. A hold counts as two of the 10,000 commands that a run may have.
