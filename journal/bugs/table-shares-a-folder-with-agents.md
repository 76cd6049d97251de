# A table could share its folder with a local run's agents

By reading: a table named `machines` or `local` had the same folder as the agents' files, which the end of the run would set
aside.

A table whose name the folder needs is now refused with exit code 2. That is `set-aside`, `machines` and `local` in a local run,
and `after-gaps` in a salvage. The test is `a_table_cannot_have_a_name_that_the_folder_needs`.

**Tried against it.** By reading only: every other name that a results folder needs has a dot, which a table's name cannot have,
and the runs of a study keep their tables a level below the agents' files.
