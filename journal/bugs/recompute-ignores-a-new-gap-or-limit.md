# `--recompute` ignored a new gap or limit

**Found by** independent testing of studies.

**How it showed.** Every run was made again to the old goal, and the study called itself settled.

**Cause.** The new purpose was held back with the record, and the command read the old one from the disk.

**Fix.** A live chain is asked for its own purpose.

**Test.** `recomputing_sets_every_output_aside_and_goes_to_the_new_limit` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**Cost.** None.
