# A cancel that was obeyed gets 409

**Found by** independent testing of clients' records. `9ef12375` has it too.

**How it showed.** A cancel stopped a run, and waited for a disk. A resumption came that could not be carried out. The cancel got 409, though the run stayed stopped with its reason.

**The cause.** An agent repeats a command after a 503, and the coordinator called a repeated cancel overtaken as soon as a resumption was waiting.

**The fix.** A final answer follows from recorded state: 409 only once the record has lifted the cancel, and 503 while a resumption may yet do so.

**The test** is `a_resumption_is_refused_if_a_cancel_has_come_since_its_client_looked`.

**The cost.** Such a cancel has no final answer until the resumption has one.
