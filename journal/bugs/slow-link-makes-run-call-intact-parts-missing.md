# Parts that came slowly were called missing

**Who found it.** Independent testing of the clients.

**How it showed.** At 4 Mbit/s `resume` received 63 MB, kept none, and called a hundred parts lost.

**The cause.** Dozens of downloads starved each other. Each was thrown away after a second without bytes, and that time counted as a search in vain.

**The fix.** A question's limits count only time without progress, and for a piece the other downloads' progress counts too. A late answer is kept
while another agent is asked. See [the design](../clients-and-slow-links.md).

**The test.** `downloads_that_crowd_each_other_out_all_arrive`, in `crates/cluster/client/tests/slow_links.rs`.

**The cost.** While other pieces arrive without a pause, a frozen holder is given up to 20 s, and not half a second, before another is asked.
