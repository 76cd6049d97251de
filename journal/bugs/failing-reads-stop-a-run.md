# One disk that took writes and failed reads stopped a run

**How it showed.** Once the simulator drew read errors, seed 385 stopped for repeated failures beside two healthy machines.

**The cause.** The machine could not read the scenario for its workers, passed every test of its health, and so was in each epoch.

**The fix.** A machine on which a run keeps failing is [left out of that run](workers-that-die-slowly-are-never-left-out.md).
If it goes on failing there, it keeps no copies either, even for its zone (seed 81010134).

**The tests.** `a_machines_disk_takes_writes_and_fails_reads` in `testing/simulator/tests/sim/blame.rs`.

**The cost.** None.

**Tried against it.** A simulated run went on with two such disks of four. With real processes, every read of the store failed for 80 s
under a run at work, which stood still and then went on.
Sixty more plans had up to seven machines of nine fail their reads, half of them with zones. The run went on, or rightly stopped for pieces
that only those machines had.
