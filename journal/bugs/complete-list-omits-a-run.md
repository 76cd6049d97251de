# A complete list omitted a run

**Found by** independent testing of clients' histories.

**How it showed.** The hosts came back from backups before the machines that had joined. A finished run got 404.

**Cause.** Only the record knew of the guests, and it was lost.

**Fix.** The catalog keeps them ([recorded-answers.md](../recorded-answers.md)).

**Test.** `a_guest_that_any_disk_names_is_awaited_until_another_shows_that_it_left` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** A guest that leaves without a drain must be declared dead after the next loss of etcd.
