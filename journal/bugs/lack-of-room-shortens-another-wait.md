# A run that had lacked room did not wait its whole patience for a machine

**How it showed.** In seed 163059864 a run with a patience of 10 s was stopped for too few machines 9.4 s after one went missing.

**The cause.** It had lacked room just before, and one count served both lacks.

**The fix.** Any other lack that follows one of room is counted afresh. The count for room goes on.

**The test.** The kept case `lack-of-room-shortens-another-wait`.

**The cost.** A run that lacks first room and then a machine can wait twice its patience in all.

**Tried against it.** At `7397866`, a run lacked room for 300 s while another machine was killed or isolated again and again, in twelve ways. With a patience of 30 s it stopped each time: within 45 s, or within 69 s if its
coordinator was lost too. By reading, the count for room survives the other lack, so the two cannot put each other off. Of 149 variants of three kept cases, none hung. In twelve the checker called a stop for room false,
as it does at `442a910`. Each had lost a machine that the run needs, for good or for 50 s.
