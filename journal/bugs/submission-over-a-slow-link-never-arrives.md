# A submission over a slow link never arrived

**Who found it.** Independent testing of the clients.

**How it showed.** 3.1 MB at 2 Mbit/s was sent five times over, and `run` gave up after 63 s.

**The cause.** The client assumed 2 MB/s, then began the same upload to every agent, and dropped each at a fixed time.

**The fix.** An upload counts as moving while its agent answers other requests. The agent refuses one that stands still. The assumed rate is gone.

**The test.** `an_upload_may_take_longer_than_the_patience`, in `crates/cluster/client/tests/slow_links.rs`.

**The cost.** Four small requests a second during a long submission.
