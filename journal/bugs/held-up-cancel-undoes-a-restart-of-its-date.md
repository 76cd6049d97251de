# A held-up cancel undoes a restart of its date

Independent testing of the fixes to cancels found it. It is older than they are.

**How it shows.** A dated cancel of a stopped run waits at a paused agent, and the run is resumed with settings. The cancel then gets 204, and not 409.

**The cause,** by reading. An idle record gives both one date, and only a later date overtakes a cancel.

**The fix.** [Every command that is entered changes the run's heads](../order-of-cancels.md), which a ticket quotes.

**The test** is `a_resumption_overtakes_a_cancel_only_if_it_set_the_run_going`, which no longer moves the record on between the two.
