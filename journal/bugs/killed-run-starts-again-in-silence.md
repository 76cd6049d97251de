# A killed run could start again in silence

**Who found it.** A reading of the code.

**How it showed.** It would take a command that is killed before it has copied a part, and the loss of every checkpoint.

**The cause.** Nothing in the folder showed that the submission had been accepted.

**The fix.** The index notes that, and `resume` then says that every checkpoint is lost. A command that is killed before the answer comes still submits again.

**The test.** It was not reproduced, and has no test.

**The cost.** One write of the index at the start.
