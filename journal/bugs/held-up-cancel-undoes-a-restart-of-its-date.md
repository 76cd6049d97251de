# A held-up cancel undoes a restart of its date

**This is open.** Independent testing of the fixes to cancels found it. It is older than they are.

**How it shows.** A dated cancel of a stopped run waits at a paused agent, and the run is resumed with settings. The cancel then gets 204, and not 409.

**The cause,** by reading. An idle record gives both one date, and only a later date overtakes a cancel. No fix was tried.

**The test** is among the known issues.
