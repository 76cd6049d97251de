# `resume` did not mend a missing `final/scenario-files.bin`

**Found by** independent testing of [the fix for a damaged one](damaged-inputs-of-a-studys-run-panic.md).

**How it showed.** `resume` and `verify` of the study exited with 2, and asked for the lost file.

**Cause.** `has_damaged_files` and `mend_inputs` looked only at a file that was there.

**Fix.** A file that the index lists, and the folder lacks, counts as damaged. It is still written only if it has the listed checksum.

**Test.** `a_studys_copy_of_its_inputs_is_refused_until_the_study_has_mended_it`.

**Cost.** None.
