# A hold that was refused for want of machines spared nothing

**Who found it.** Independent testing of the fixes to commands.

**How it showed.** A run at work was given a hold and a third copy while a machine was down. The command was refused, and `--keep` later deleted the run.

**The cause.** [The early refusal of too many copies](refused-resume-with-too-many-copies-stops-a-healthy-run.md) came before the wish to hold was entered.

**The fix.** A resumption that places a hold is not refused early. It is entered and tried, and if it fails the run goes on.

**The test.** `a_hold_that_comes_with_too_many_copies_is_entered_all_the_same` in the coordinator.

**The cost.** Such a command pauses its run for the run's patience.
