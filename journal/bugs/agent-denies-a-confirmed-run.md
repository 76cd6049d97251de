# The simulator took a true denial for a false one

**Found by** the simulator's seed 1280012516.

**How it showed.** The checker said that an agent had denied a confirmed run.

**Cause.** Every disk had lost the run, and it was being submitted again. The agent read the record just before the new entry, and the checker judged the answer by the disks just after.

**Fix.** A denial is judged as a list is, by the holders when the record was read, and by those of now unless the run has been entered since.

**Test.** The case of this name in `testing/simulator/cases`.

**Cost.** None.
