# A study deleted the user's own folders

`assign`, and even a refused `compare`, deleted `runs/`, `local/` and `machines/` in `--out`, whoever had made them. They were
removed by name.

Now a command lists the names that it needs, is refused with exit code 2 if one is taken, and removes only names that it has
marked as its own. [audit-of-users-folders.md](audit-of-users-folders.md) has the rule and its cost. The tests are
`every_name_that_a_command_writes_is_refused_if_it_is_taken` and `what_a_command_does_not_need_is_left_alone`.

**Tried against it.** The user's files within `machines/0` and `runs/NAME` of a study that had begun [were still
deleted](marks-do-not-prove-a-file.md).
