# Rare heavy events were never balanced

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** With one event in 3,000 taking 10 ms, 99% of the committed work went uncounted and no LP moved.

**The cause.** A visit that took over three times the usual was taken to have been interrupted.

**The fix.** Such a visit is let off only the time for which the thread was really not running.

**The test.** `rare_heavy_events_count_as_load_and_interruptions_do_not` in `testing/simulator/tests/limits/visits.rs`.

**The cost.** The processor's time is read once for each slice of work, and once for each such visit.
