# `tidewarp cluster` said that all copies were there while a resumption waited for lost pieces

**Who found it.** Independent checking of clients' records.

**How it showed.** At 8 looks of 8, `GET /cluster` gave no short run, and no running one.

**The cause.** That of [the same bug as another test found it](cluster-says-all-is-well-while-a-lost-run-is-resumed.md).

**The fix.** The same.

**The test.** `a_run_is_counted_while_its_resumption_waits` in `crates/engine/coordinator/src/shortfalls.rs`.

**The cost.** None was seen.
