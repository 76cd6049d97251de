# `tidewarp cluster` said that all was well while a run with lost parts was being resumed

**Who found it.** Independent testing of the copies.

**How it showed.** Both holders of a part were down, the run had stopped, and its user resumed it. For the whole of its patience, `cluster` said "Every kept run has all its copies".

**The cause.** The count came from the repairs, which pass over a run that has a job. The run's entry was still stopped, so the list of running runs left it out too.

**The fix.** `shortfalls.rs` has the count and the metric. It holds every run that is not at work, or that is waiting, to `Breach::find`, whoever has the run in hand.

**The test.** `a_run_is_counted_while_its_resumption_waits` in `crates/engine/coordinator/src/shortfalls.rs`.

**The cost.** None was seen.
