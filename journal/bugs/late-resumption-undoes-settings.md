# A late copy of a resumption undid a later one's settings

**How it showed.** In seed 100041 a run was resumed with other `--copies`, and a late copy of an earlier resumption then changed them back in silence.

**The cause.** Commands were [ordered](late-command-undoes-a-later-one.md) only against cancels.

**The fix.** A resumption with settings counts as a cancel that is lifted at once, dated as its client saw the record. Any command that is dated
earlier is then refused as overtaken.

**The tests.** `a_late_copy_of_a_resumption_undoes_no_later_settings` in `testing/simulator/tests/sim/orders.rs`.

**The cost.** Such a run's entry takes a few more bytes. A cancel that was first sent before such a resumption, and arrives after it, is refused and must be given again.
That [now holds only for a run that had stopped](resumption-alone-refuses-a-cancel.md).

**Tried against it.** In the simulator, late copies came after a lost record, a power cut on all machines, a killed agent and a cancel, and while a later resumption was being saved.
None undid anything. But on real agents [a date in the future shut out every later command](future-date-shuts-out-commands.md). That is mended.
