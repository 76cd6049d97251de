# Cancels that crossed could hide a run

**How it showed.** By reading. If each manifest of a run showed a cancel that only another had lifted, a new record did not enter the run.

**The cause.** The census chose among the decisions that were not overruled, and there was none.

**The fix.** It then takes the decision of the furthest manifest, which is a cancel.

**The tests.** `a_run_is_found_though_each_disk_shows_a_cancel_that_another_has_lifted` in
`crates/engine/coordinator/src/census/tests.rs`.

**The cost.** Such a run needs one more `resume`.

**Tried against it.** Sixty simulated plans had two to five new records, each formed while two machines were away, with cancels and resumptions
under each. All kept the promises, but nothing shows that any reached the crossed state. By reading, an older manifest with no cancel still
outranks the crossed ones, so that the run goes on. That is right, since both cancels were lifted.
