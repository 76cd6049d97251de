# A study from someone else could delete any folder

The names in `chain-record.json` were used as paths unchecked, so `resume` deleted, and `compare` overwrote, whatever they led to.

Every run's name, id and table is now checked as the record is read. `resume` refuses a symbolic link anywhere under a name that
it writes to, and `compare` one under the study's `runs/`. A `Writer` also refuses any name that leads out of its folder. The
tests are in `foreign_folders.rs`. The cost is that a folder whose `machines/` was made a link to another disk is refused too.

**Tried against it.** Each name in the top two levels of a study and of a local run was made in turn a symbolic link and a hard
link to something outside, before `report` and `resume`. No symbolic link led to a change outside. Marks that came with a folder
[could have a file in it deleted](marks-do-not-prove-a-file.md).
