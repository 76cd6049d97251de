# `adopt` ends while a finished run is shown as stopped

**Found by** continuous integration, as a chance failure of `formats::the_parts_of_every_version_are_served`.

**How it showed.** `adopt` exited with 0, and the next request called a finished run of an earlier release stopped. With 20 copies of that test on 12 cores, 17 of 300 failed.

**The cause.** The coordinator enters a run as soon as one disk tells of it, and believes a finish only from as many disks as the run has copies. A run counted as adopted once it had any entry, and its
files were in place. The second disk's heartbeat, the census of it, or the write of the revised entry could all be still to come.

**The fix.** A run counts as adopted only once the register's entry reflects every holder. A holder vouches for its files only after the coordinator has acknowledged them, and the coordinator only when its census has
looked at them and the register agrees. The same load then passed 759 times of 759.

**What was left.** A request that was made while `adopt` was still at work could see the entry of one disk. So [the entry is now made from all of them](../atomic-adoption.md) before any shows it, which replaced this fix.

**The tests.** That one, unchanged, and `an_adopted_run_is_entered_as_all_its_disks_show_it_and_one_disk_does_not_take_that_back`.

**The cost.** `adopt` may ask once more. No format or message changed.
