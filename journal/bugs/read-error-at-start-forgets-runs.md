# A read that failed was taken for absence

**How it showed.** Agents that started while their store refused reads forgot a finished run, and overwrote their tombstones with empty
ones.

**The cause.** Every error of a read counted as a missing file: at the start, in an inventory, in a scrub and in tidying.

**The fix.** Only a file that is not found or is damaged is absent. Any other is *in doubt*: it counts as no copy, each scrub tries it
again, and a new record counts the machine as unheard while it has such a manifest of a run that the record lacks. An agent that cannot read
its tombstones does not start. A disk that cannot be listed is a fault of its own kind, and what was known of it is kept. [The
audit](audit-of-the-store.md) lists every read.

**The tests.** `a_read_that_fails_is_not_taken_for_absence` in `crates/engine/agent/src/task/tests.rs`, and
`disks_that_cannot_be_read_after_a_blackout_forget_no_run` in `testing/simulator/tests/sim/blackouts.rs`. One seed in six now draws read
errors.

**The cost.** A file of tombstones that can never be read again keeps its agent down until someone removes it.

**Tried against it.** With real processes and a finished, a cancelled and a running run, the store refused for 80 s only the manifests after
a power cut, then only the pieces, and then every read under living agents. No run was forgotten or denied, the cancel held, and every row
could be read afterwards. After the first of these, two runs were listed in another order.
