# Holding a run for a test

**The problem.** A test would start a slow run, wait for some parts, press Ctrl-C, and then assume where the run had stopped: that it had not finished,
that it had a tail, or that no later checkpoint lay on the disks. Two runs of CI failed for such guesses, and one test failed 14 of 142 tries on crowded cores.
The rare places, such as a stop just at a part's end, were tried only by luck.

**The options.**

| option | for | against |
|---|---|---|
| Slower runs, and trying again | No change to the program. It is what the tests did | It makes luck rarer, and tests longer |
| A setting of the run | It reaches any cluster | Settings are saved, so it would change a format, and it could not be moved or lifted while the run goes on |
| The stop with which an epoch winds down | Workers do nothing past it | A worker's end only ever comes nearer, so the run could not go on |
| A file that an environment variable names | One way for every engine. The test can move and lift it, and nothing is saved or sent | Agents must be started with the variable |

The last was chosen, and the others were not built. `TIDEWARP_HOLD` names the file, which contains a GVT or the name of one of a chain's runs.

- The coordinator already had GVT wait at a fixed time for a cut: the end, or a checkpoint that is ahead. The hold is one more such time. It is never below the GVT
  that the workers were last told, so `0` means "where it is now". Workers still speculate past it. The coordinator is given a function, and so does no I/O itself.
- A run in the command's own process goes tick by tick while there is a hold. It stops at the same row as workers do, if the time is just after an event's.
- The command prints `Held at POINT.` when it is there, which for workers means that the checkpoint is published.

**A held run is a calm one.** No checkpoint is on its way when the signal comes, and tests had reached that state by chance. So the tests that strike a run
at full speed still do, and put the hold further on, where it only keeps the run from ending first. `resuming::STOPS` has the three kinds of stop: with a tail,
at a part's end, and at full speed.

**Limits.** A held epoch cannot wind down, so a machine that joins or drains waits for the release. The simulator does not try the hold.

**Still to convert.** Tests in `busy_folders`, `cluster`, `deleting`, `following`, `processes`, `reporting`, `split`, `users_files` and `whole_answers`, and those that
stop a study, still assume that their run has not ended. They assume nothing else about where it is. Holding a chain at a named run has no test until then.
