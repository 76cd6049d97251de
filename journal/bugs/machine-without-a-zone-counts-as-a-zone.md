# Machine without a zone counts as a zone

**Found by** independent testing of saving.

**How it showed.** Half the parts lay in only one of three named zones.

**The cause.** The lack of a zone was counted as a name.

**The fix.** `Spread` puts named zones first. See [one-account.md](../one-account.md).

**The test.** `neither_a_missing_zone_nor_a_shared_computer_passes_for_a_place_apart` in `crates/engine/messages/src/copysets.rs`.

**The cost.** What such a machine makes has one more copy.
