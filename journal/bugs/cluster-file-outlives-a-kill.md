# `cluster.json` outlived a command that was killed

**How it showed.** After `SIGKILL` the file stayed, with the token, the ports and the process ids of agents that had ended.

**The cause.** Only the command itself removed it.

**The fix.** A shell waits for the command's end, and removes the file if it still has that command's token. Nothing can do that in a power cut, so
commands still [check a lock](local-run-port-can-be-taken.md) before they believe the file.

**The test.** `the_file_that_names_them_does_not_outlive_a_command_that_was_killed`, in `crates/cli/tests/end_to_end/ports.rs`.

**The cost.** One more small process for each local run.

**Tried against it.** A pipe, a symbolic link and a hard link were put under that name, and nothing outside was touched. The file
that a killed command of `bd93a2d` leaves is set aside by `resume`. `status` was asked ten times a second across a kill, and
always answered.
