# A slow disk held up the repair of other machines' parts

**How it showed.** Of five agents, one waited a second for each part that it opened. Another was erased. After 15 s, 282 of the 384 parts that were left with one copy on a fast disk still had only that.

**The cause.** A repair prefers a group that is established already, and the slow machine was in one with the surviving holder. It is slow to read, and not to write, so the heartbeats' `write_time` did not show it.

**The fix.** An agent also reports how long its scrub stands between two steps. `Roster::slow_disks` judges both times against the median, and a repair takes a slow disk as a new holder or as a source only if no other will do.
The same reproducer then gave all 366 such parts their second copies within a second.

**What was left.** A disk that turned slow after a repair had chosen it still set that repair's pace, until [repairs learnt to turn from it](one-hung-file-blocks-a-repair-for-good.md).

**The test.** `a_slow_disk_is_given_pieces_only_if_no_other_will_do`. The reproducer is in `bc483fef`, under the known bugs of saving.
