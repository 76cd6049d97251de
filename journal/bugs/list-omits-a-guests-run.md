# A list omitted a guest's run

**Found by** the simulator's seed 960007919.

**How it showed.** One agent listed a run, and the next did not.

**Cause.** Restored hosts had forgotten a guest. It returned while the register was down, and what it brought spread unrecorded.

**Fix.** Guests are awaited, and what disks bring waits for the register ([recorded-answers.md](../recorded-answers.md)).

**Test.** The case of this name in `testing/simulator/cases`.

**Cost.** A late disk counts as heard one write later.
