# A run whose folder was moved wrote into its successor

A command locked its folder's inode, but wrote by path. Once the folder was renamed and another run took the name, the first wrote
its parts and its summary into the second's results.

A `Writer` now opens its folder once, and reaches every file through that descriptor. A local run's agents are started in the
folder, with relative paths. So the run finishes in the moved folder, and says where that is. The test is
`a_run_keeps_to_its_folder_when_that_is_moved`. The cost is that `data` in `cluster.json` is out of date after a move.

**Tried against it.** A sequential and a local study were moved as they ran, and another took the name. Each finished in the moved
folder, and the other was untouched. A run whose folder was deleted and made again stopped with 3, and wrote nothing into the new
one.
