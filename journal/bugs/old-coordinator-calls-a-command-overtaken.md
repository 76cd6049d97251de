# A coordinator of a lost record called the latest command overtaken

**How it showed.** In seed 88100163 the record was lost, and a resumption was dated under the new one. It reached the old coordinator, which refused it as
overtaken by a cancel that had come before it.

**The cause.** That refusal needed no write, so a coordinator could give it before it had learnt that its record was gone.

**The fix.** It now waits for a write. A coordinator whose write fails says that it is none, and the client tries again.

**The test.** The kept case `old-coordinator-calls-a-command-overtaken`.

**The cost.** One write to the record for each such refusal.

**Tried against it.** The kept case was replayed in 60 attempts, of which 58 took its path, and none broke a promise. By reading, the refusal of
an unknown run still waits for no write, so in the same moment an old coordinator could deny a run that was submitted under the new record.
