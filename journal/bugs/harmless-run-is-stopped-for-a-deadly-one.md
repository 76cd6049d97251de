# A harmless run was stopped for one that is slow to end its coordinator

**Found by** independent testing of clients' records against the promises.

**How it showed.** One run ended each coordinator after 8 s, and another could not save in that time. Both were stopped.

**The cause.** A suspect's turn lasted 6 s, and the next suspect was blamed for what came after.

**The fix.** A last try goes on, with no other suspect beside it, until it saves or its epoch ends. [The design](../last-try.md).

**The tests.** `a_last_try_lasts_until_the_run_saves_and_no_other_suspect_is_blamed_for_it` in `crates/engine/coordinator/src/attempts/tests.rs`.

**The cost.** A suspect waits for another's first checkpoint, however long that takes.
