# A run went on shunning machines that had been cured

**How it showed.** In seed 130202204 four machines were sick and then well again. A run still did without two of them, and so had fewer machines than it had been given.

**The cause.** A run shuns a machine on which it keeps failing, for up to 80 s. That is meant for machines that find nothing wrong with themselves, but these had, and had passed their trials since.

**The fix.** At its next failure, a run forgives a machine that has owned up and is well.

**The test.** The kept case `cured-machines-stay-shunned`.

**The cost.** A machine that falls sick again has three strikes, as at first.

**Tried against it.** At `442a910`, 3 of 413 variants of three kept cases left a cured machine out. The failures from before its cure still counted as many in a row, so one damaged file was enough to shun it again. That is [mended](cured-machines-failures-still-count.md).
