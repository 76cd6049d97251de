# A refusal could abandon an accepted run's folder

**Who found it.** A reading of the code.

**How it showed.** It would take a second agent that refuses a large submission which the first accepts.

**The cause.** The first refusal was final, whenever it came.

**The fix.** The client waits for its other tries, and then asks whether the cluster has the run. A refusal after an acceptance is a stop.

**The test.** It was not reproduced, and has no test.

**The cost.** A refusal may wait for a silent agent's try to end.
