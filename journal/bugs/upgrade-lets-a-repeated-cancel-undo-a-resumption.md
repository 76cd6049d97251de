# An upgrade let a repeated cancel undo a resumption

**Who found it.** Independent testing of the change that took the clocks out of cancels, which had caused it.

**How it showed.** A cancel that was dated under `9ef12375`, and sent again after the upgrade, stopped the resumed run.

**The cause.** A quoted stamp was read as another record's revision, and never compared with the stored stamps.

**The fix.** It is compared with them.

**The test.** `a_stamp_from_before_an_upgrade_is_held_against_that_releases_cancels`, in `crates/engine/catalog/tests/catalog/cancels.rs`.

**The cost.** None.
