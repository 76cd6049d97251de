# `delete` took a folder's name for a run's id

A name such as `20270105` was tried as an id first. In the same way, `cancel DIR --run OTHER` dropped `--run`, and cancelled the
folder's run.

A name that is a folder is now taken for that, and one that could be either is refused. `--run` now names the run on the folder's
agents. The test is `options_and_names_are_taken_as_they_are_meant`.

**Tried against it.** `delete` was given an empty folder that is named as a live run's id, a link named `1234` to a results
folder, a short id that is no folder, and a good name before a bad one. It deleted only the linked folder's run, and only when
that was named alone. `status`, `follow` and `cancel` took `--run OTHER` with a folder.
