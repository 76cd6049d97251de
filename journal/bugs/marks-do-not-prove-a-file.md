# A mark was taken for proof that a file was the program's

**How it showed.** `resume` and `report` destroyed a user's file under one of their names, if the folder had no marks, as those of
earlier builds do, or if the user had edited the file or put another in its place. A study freed all of `machines/0` and of
`runs/NAME`, whatever was in them. A mark that was left in a folder let a new run delete the file of that name.

**The cause.** A mark says who last used a name, and not what the name holds now.

**The fix.** Before a file is named, its CRC-32 and length are added to `.tidewarp-checksums`. A file is destroyed only if it has
such a line, and is otherwise set aside. From `machines/0` a study removes only `saved`, and from its `runs/` only what is named
like a table's files. A run that someone has put there is set aside whole.

**The tests** are in `crates/cli/tests/end_to_end/unproved_files.rs`.

**The cost.** A new hidden file, one more sync for each file that is not a part, and a checksum of every file. The folder of an
earlier build gains a `set-aside/` with the first version of each file that is replaced. While a local run lives, the list tells
32 of its token's 256 bits to anyone who can read the folder.

**Tried against it.** `run`, `assign`, `compare` and `resume --recompute` were killed at about 400 points, before a rename, a
removal, a new folder or a sync, and then carried on. No user's file was lost, and nothing of their own was set aside. Two kills
left a run [with no timeline](killed-run-lacks-its-timeline.md). Runs, studies and comparisons that `bd93a2d` wrote were read,
reported on and resumed, and such a study kept four files that were planted in it. The first form of the fix had two faults, both
mended and tested: it deleted the parts of a run that was put in `runs/`, and a run that the cluster refused failed to clear up
beside a user's file named `local`.

A second trial found that files in `runs/NAME` and `machines/N/saved` [still went by their names](study-removes-files-by-name.md). Seven
studies that `bd93a2d` began were killed or interrupted, and each was resumed to the right digest.
