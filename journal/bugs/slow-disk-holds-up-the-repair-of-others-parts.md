# A disk that reads slowly holds up the repair of parts that it never held

**This is open.** Independent testing of saving and repair found it.

**How it shows.** A restarted machine takes a second to open each part, and another machine is then lost. Of 24 finished runs, 400 parts wait up to 52 s for a
second copy, where 2 s is usual. Nothing is lost unless a third fault comes meanwhile.

**The cause.** A repair waits for every machine's inventory for as long as that makes headway, and orders no copy until then.

**Why no fix was built.** To leave out a late machine would make pieces that only it holds seem missing, which is [an earlier kind of bug](../slow-is-not-dead.md).
After a power cut it would also copy all that the slowest disk holds. The cure is to copy during an enrolment, which changes the protocol.

**The test** is among the known issues.
