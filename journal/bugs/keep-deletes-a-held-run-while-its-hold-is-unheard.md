# `--keep` deleted a held run while its hold was unheard

**Found by** independent testing of saving.

**How it showed.** The only disk with the hold was off, and the list said so. The run expired, and all its parts were lost.

**Cause.** Expiry did not look at the census.

**Fix.** Nothing expires until the census is complete.

**Test.** `nothing_expires_while_a_machine_is_unheard` in `crates/engine/coordinator/src/census/tests.rs`.

**Cost.** An absent machine keeps `--keep` from freeing space after a loss of etcd, until it is declared dead.
