# A study from someone else could delete any folder

The names in `chain-record.json` were used as paths unchecked, so `resume` deleted, and `compare` overwrote, whatever they led to.

Every run's name, id and table is now checked as the record is read. `resume` refuses a symbolic link anywhere under a name that
it writes to, and `compare` one under the study's `runs/`. A `Writer` also refuses any name that leads out of its folder. The
tests are in `foreign_folders.rs`. The cost is that a folder whose `machines/` was made a link to another disk is refused too.
