# A run that had lacked room did not wait its whole patience for a machine

**How it showed.** In seed 163059864 a run with a patience of 10 s was stopped for too few machines 9.4 s after one went missing.

**The cause.** It had lacked room just before, and one count served both lacks.

**The fix.** Any other lack that follows one of room is counted afresh. The count for room goes on.

**The test.** The kept case `lack-of-room-shortens-another-wait`.

**The cost.** A run that lacks first room and then a machine can wait twice its patience in all.
