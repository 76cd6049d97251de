# A local run stood still under a folder whose name is not UTF-8

**How it showed.** The agents panicked at each epoch, and the run stood at 0%.

**The cause.** An agent sends its workers the path of the credentials, and a path can be encoded only if it is UTF-8. For the same reason
`cluster.json` could not be written.

**The fix.** The path goes as bytes. In `cluster.json`, such bytes of `data` are replaced.

**The test.** `a_run_finishes_under_a_name_that_is_not_utf8`, in `crates/cli/tests/end_to_end/file_systems.rs`. The fix cost nothing.

**Tried against it.** Such bytes in the working folder, the temporary folder, the scenario's name and `--out` all at once. `run`, with and without `--sequential`, `verify`, `report` and `resume` worked.
`status`, `follow`, `cancel` and `delete` refused the folder's name with exit code 2, since they took it as text. They and `runs` now take any bytes, and the test asks for `status` and `follow` too.
