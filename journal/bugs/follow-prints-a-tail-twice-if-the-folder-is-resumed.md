# `follow` printed a tail twice

**Who found it.** Independent testing of the clients.

**How it showed.** It printed 147,718 rows of 136,517, when the folder was resumed meanwhile.

**The cause.** It counted files, and a part begins with the rows of the tail before it.

**The fix.** The printer keeps the number of the next row, and is told each file's first. It passes over what it has printed, and fails at a gap.

**The test.** The finder's script no longer shows it. The project has no test of its own for it yet.

**The cost.** None.
