# A guest kept new hosts from taking over the old disks

**Found by** reading two changes side by side: [generations](../generations.md) and [the guests in the catalog](../recorded-answers.md). It was in no release.

**How it would show.** New hosts are started with empty disks, and an unlisted machine joins. They take no run. Most are then given the old cluster's disks, whose runs get 404.

**The cause.** Any file of the catalog was taken to show a run, by its name alone. One that named only a guest made the empty cluster the incumbent.

**The fix.** The file is read. It shows no history if it names guests and nothing else.

**The test.** `hosts_that_have_had_a_guest_but_no_run_still_take_over_the_old_disks` and the next in `crates/cli/tests/cluster/changed_hosts.rs`.

**The cost.** An agent may read one more segment for each look at a folder as it starts. It reads back those that it writes before its first run.
