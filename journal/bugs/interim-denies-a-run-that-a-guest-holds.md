# An interim denies a run that a guest holds

**This is open.** Independent testing of the fixes to interims found it. `9ef12375` has it too.

**How it shows.** Two machines miss a run, and become hosts while the old host is declared dead. The one that does not coordinate answers 404, though a live guest has the run.

**The cause.** Only the coordinator knows which guests to ask, and nobody asks one that is off.

**What failed.** Denying no id at all [kept studies from being resumed](study-cannot-be-resumed-while-a-dead-host-is-awaited.md).

**The test** is among the known issues.
