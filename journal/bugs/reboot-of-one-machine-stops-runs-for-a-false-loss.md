# A returning machine's proofs got sound disks written off

**Who found it.** Independent testing of the copies.

**How it showed.** A machine with nine large kept runs was rebooted. Both other machines were taken to have hung disks, and runs stopped with "no copy is left of the last manifest".

**The cause.** All of an agent's blocking work shared `cores + 6` threads. The proofs for the returning machine took them all, so writes waited for a thread, and that wait was held against the disk. Inventories or a repair's first reads after a restart could do the same.

**The fix.** Writes have threads of their own, so no number of reads delays one. Proofs and the other long checks of repairs have four, so they cannot crowd out the reads that a run waits for either.

**The test.** The reproducer.

**The cost.** An agent may have up to `cores + 10` more threads, each of which ends when it is idle.
