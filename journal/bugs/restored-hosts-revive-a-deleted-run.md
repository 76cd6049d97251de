# Restored hosts revived a deleted run

**Found by** the simulator, and independent testing of clients' histories.

**How it showed.** A deleted run was listed, with no warning, until the guests booted.

**Cause.** Only the record knew of the guests, and it was lost.

**Fix.** The catalog keeps them, so the list says that it is incomplete ([recorded-answers.md](../recorded-answers.md)).

**Test.** `a_guest_that_any_disk_names_is_awaited_until_another_shows_that_it_left` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** A guest that leaves without a drain must be declared dead after the next loss of etcd.
