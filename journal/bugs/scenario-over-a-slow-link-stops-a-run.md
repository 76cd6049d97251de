# A scenario that took over 20 s to cross a link stopped its run

**Who found it.** Independent testing of the fixes for slow links.

**How it showed.** With 30 MB at 8 Mbit/s, a new coordinator stopped the run, and every resumption failed.

**The cause.** Only large messages to agents counted as progress. The coordinator's own fetch had a fixed limit.

**The fix.** A large message to the coordinator counts too, and the limit runs from its last progress.

**The test.** `a_fetch_is_late_only_once_it_has_stood_still_for_its_limit` in `crates/engine/coordinator/src/recovery/mod.rs`.

**The cost.** None.
