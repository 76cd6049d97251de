# A checkpoint that was never published took the place of a stopped run's own

**How it showed.** Ctrl-C overtook a checkpoint, whose manifest stayed on the disks. One disk was lost and repaired, and later a second came back empty from a power cut. The cluster then gave 512 of the 647 saved rows,
and so did the folder from `salvage`. Two more disks were replaced one at a time, and the saved tail and state were on none (B3, G7, G9).

**The cause.** Nobody repairs an overtaken checkpoint. A new record took it for the run's, since it was the furthest, and then repaired only what was left of it. `salvage` did write the saved tail,
but the readers dropped it, since the summary counted a further part.

**The fix.** If the furthest checkpoint of a stopped run is broken, and a stop was saved after it, a new record keeps to that stop's checkpoint, even while that lacks pieces too.
The first form did so only if it was whole, and so failed if a host was late after the power cut. The readers take a tail that was written to follow the last part.

**The test.** `a_new_record_does_not_leave_a_stopped_runs_checkpoint_for_a_broken_one_that_the_stop_overtook` and `nor_while_a_host_is_late_or_after_it_has_restated_the_broken_one` in `crates/engine/coordinator/src/recovery/base/tests.rs`, and
`a_tail_that_follows_the_last_part_is_read_though_the_summary_counts_further_parts` in `crates/cli/tests/end_to_end/unfinished_folders.rs`.

**The cost.** None.

**Tried against it.** The first story, with its two further losses, kept every saved row with real agents, at `462deb3`. At `886a668` so did ten single losses, old disks and power cuts on five hosts, some with a host late,
among 25 resumptions, submissions and deletions, by 43 reads and 43 salvages. Nor did a stopped run lose rows that had lost its state, was computed again for a moment and cancelled, and then went through two power cuts.

**Tried against it again.** At `442a910` the opposite harm was sought, with five real agents. A run was cancelled under a new record on two stale disks, and the hosts with its saved checkpoint came one by one,
with and without a new record after each. All its rows came back, also if it had finished. If both copies of a piece of its last state were gone, it kept to the earlier checkpoint, as it does with `04323e0`.
With the fix undone both unit tests fail, and so does the test of the tail. The second unit test also fails with either half of the later mending undone.
