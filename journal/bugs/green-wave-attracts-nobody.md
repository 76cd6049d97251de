# A green wave attracts nobody

**Found by** independent testing of studies and verdicts. Offsets made a street 83 s faster than its bypass, and the verdict was 0.0 hours for 23.

**Cause.** Routes were charged a mean wait at every signal, and a loading could only add to it.

**Fix.** [A study's routes meet the real lights](../turn-by-turn.md).

**Test.** `drawn::true_gaps` in the end-to-end tests draws such streets.

**Cost.** With signal plans, skims take twelve searches for one, and a proposed switch is timed at twelve phases.
