# A list omitted the run of a returning guest, and passed for complete

**Who found it.** [A stricter check](../stricter-checks.md#the-simulator) in the simulator, on 2 of the 8 attempts at the case `guest-returns-under-an-unknown-record`.

**How it showed.** Every disk that named a guest had been erased, so a new record's census was complete without it. The guest came back with the only copy of a run. The record then named the guest, yet lists lacked the run and named nobody as unheard, and the run's id got 404.

**A wrong guess.** The new term was taken for the cause. It only made the moment easier to hit.

**The cause.** A machine is entered in the catalog at the first review after its first heartbeat, but to merge its copy of the catalog takes several heartbeats. If the merge came first, the guest's own item opened the census again.
If the entry came first, nothing did. Had the guest been lost just then, the list would have passed for complete until it returned. A guest that took office itself was named by its claim, in the same way.

**The invariant.** The write that first names a machine also awaits it, unless its disk is empty or this record has merged it.

**The fix.** `enter_guests` and a guest's claim both open the census for it. While the cluster may still be booting, the former awaits the machines that have yet to be heard as well, since the end of a census counts as the end of a boot.

| option | why not |
|---|---|
| Name a machine only once it has been heard in full | That passes the check, and leaves the list wrong for just as long |
| Await a returning machine that was declared dead, too | The first fix did, and the black-box check `a_list_is_doubted_only_after_the_record_is_lost` caught it. Lists had been complete on the operator's word, and were doubted again for a moment |
| Await every new machine | Lists would get 503 whenever machines join, and an empty one that died at once would have to be retired |

**The tests.** That case, with the stricter check. `a_guest_that_no_disk_named_is_awaited_from_its_entry_until_its_disk_is_heard`, `a_guest_whose_disk_is_empty_or_has_been_heard_keeps_no_list_waiting` and `a_guest_that_takes_office_with_an_unheard_disk_has_the_record_await_it` do not depend on timing.

**The cost.** When such a machine returns, lists say that they are incomplete, and then get 503 for up to a second.
