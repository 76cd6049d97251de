# An interim denies a run that a guest holds

**Who found it.** Independent testing of the fixes to interims found it. `9ef12375` has it too.

**How it shows.** Two machines miss a run, and become hosts while the old host is declared dead. The one that does not coordinate answers 404, though a live guest has the run.

**The cause.** Only the coordinator knows which guests to ask, and nobody asks one that is off.

**What failed.** Denying no id at all [kept studies from being resumed](study-cannot-be-resumed-while-a-dead-host-is-awaited.md).

**The fix.** [The command line gives the id](../cluster-id.md), so there is no interim.

**The test.** `test_nor_when_only_a_guest_and_the_dead_host_have_it`.
