# `follow` dropped rows of a stopped run

With the agents paused for 5 s, `follow` printed 1,024 of 59,210 saved rows, and gave only the run's own reason for stopping. One
failed search of 2 s ended it.

A stopped run's part is now sought for all of `--wait`, unless the run stopped for want of that very piece. The message then names
the part, and so does that of `follow` on a folder. The tests are
`a_stopped_runs_part_is_sought_with_full_patience_and_then_named` and `follow_says_that_a_stopped_folder_lacks_a_part`. The cost
is that a command waits longer before it gives up on a part that is really lost.

**Tried against it.** All agents were paused for 7 s in the middle of the output, with and without `--from`, and every row came.
The stopped and killed folders of `bd93a2d` gave their rows, and exit code 3. A stopped folder with a foreign part or tail [broke
it](readers-take-other-rows.md).
