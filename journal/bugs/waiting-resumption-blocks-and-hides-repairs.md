# A waiting resumption blocked repairs

**Found by** independent testing of clients' histories.

**How it showed.** A resumption asked for more copies than there were machines. Meanwhile parts stayed on one disk, and the metric showed no run to repair.

**Cause.** Its job kept repairs away, and made no copies while it lacked machines.

**Fix.** Every shortage first makes what copies it can ([one-account.md](../one-account.md)).

**Test.** `too_few_machines_still_get_as_many_copies_as_they_can_keep` in `testing/simulator/tests/sim/offered.rs`.

**Cost.** None.
