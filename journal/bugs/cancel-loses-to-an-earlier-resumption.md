# A cancel lost to an earlier resumption

**Found by** independent testing of clients' histories.

**How it showed.** With restored hosts and slow clocks, a cancelled run went again when the guests booted.

**Cause.** The cancel's stamp was lower than that of a resumption which had never seen it.

**Fix.** Cancels are kept for each record, by its revisions ([order-of-cancels.md](../order-of-cancels.md)).

**Test.** `only_a_resumption_that_was_dated_after_a_cancel_lifts_it` in `crates/engine/catalog/tests/catalog/cancels.rs`.

**Cost.** A few bytes for each record under which a run was cancelled or resumed.
