# Intact parts were called missing on a slow link that drops packets

**Who found it.** Independent testing of the fix for slow links.

**How it showed.** At 300 kbit/s with a finite queue, `run` exited with 3 and advised `--recompute`.

**The cause.** The client began over a hundred downloads at once. They filled the queue, and new connections timed out.

**The fix.** [A window](../clients-and-slow-links.md) begins with two downloads, and follows how long they take.

**The test.** `few_downloads_begin_until_one_has_shown_that_the_link_has_room` in `crates/cluster/client/tests/slow_links.rs`.

**The cost.** About six round trips before a quick link is in full use.
