# A slow clock let a dated resumption undo a cancel

**Found by** independent testing of clients' histories.

**How it showed.** A resumption that was dated before a power cut lifted a cancel that came after it.

**Cause.** The new record's stamps were lower than the date.

**Fix.** A date names its record ([order-of-cancels.md](../order-of-cancels.md)).

**Test.** `a_date_from_the_future_or_from_a_lost_record_lifts_no_cancel` in `crates/engine/coordinator/src/commands/tests.rs`.

**Cost.** A resumption that spans a loss of etcd may get 409, and must be given again.
