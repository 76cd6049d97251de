# A new cancel was taken for a repeat of an old one, and lifted with it

**How it showed.** In seed 100118569 old disks showed a new record a cancel that had since been lifted. Another cancel was acknowledged. Then a disk came back with the old resumption, and the run went on (G28).

**The cause.** The command had been dated under a third record, which had not listed the run. The old cancel *might* have come after that, so the command was not recorded as a cancel of its own.

**The fix.** It is recorded unless a cancel is *known* to follow its date: one under the record that dated it, or under the present one.

**The test.** `a_cancel_is_no_repeat_of_one_that_may_have_come_before_it` in `crates/engine/coordinator/src/commands/tests.rs`, and the kept case `cancel-is-taken-for-a-repeat`.

**The cost.** A cancel that is repeated across two losses of etcd may win over a resumption that the last record has not heard of, as the guarantees allow.

**Tried against it.** 846 variants of this and twelve other kept cases added up to four cancels, resumptions, late commands, other builds, old disks, and losses of the coordinator or the record.
No cancel was lost, and no resumption undone.
