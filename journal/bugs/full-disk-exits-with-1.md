# Sequential work on a full disk exited with 1

An earlier fix gave 3 to a sequential run that cannot write a part. A study still exited with 1, and so did any command that found
no room for its other files, since those errors had no code.

`run`, `resume`, `assign` and `compare` now stop with 3 on any error that comes of a full disk, a quota or a limit on a file's
size. The test is `a_sequential_run_or_study_with_no_room_stops_and_is_resumed`.

**Tried against it.** A run and a study on a file system of 400 KB stopped with 3, and so did their `resume`. With room, both
finished and set nothing aside.
