# A study never finished if its skims outlasted its deadline

**Found by** the author of [an earlier fix](deadline-is-missed-while-skims-are-written.md).

**How it showed.** Sixteen nights of a sixth of the skims' time each left the study unfinished.

**Cause.** Each `resume` began the skims again. A comparison also wrote the project's again before it went on with the base's.

**Fix.** A stop closes both files as far as they have come, and keeps them with the rows that had been found beyond. `resume` copies their packed blocks, and goes on. Skims that are whole are not written again. To save each block as it came would have doubled the writing for every study, and to keep only the searches would have left the encoding to be repeated.

**Test.** `short_nights_add_up_to_the_skims`, in `crates/cli/tests/end_to_end/renewed_folders.rs`, which demands the bytes of an undisturbed study.
At first it failed whenever a stop came after a whole group of rows, since Parquet's footer was then 160 bytes shorter. The library writes each number column's least and greatest values twice, the second time in the fields that
old readers know. Its reader forgets that it did, so a copied group lacked those fields. They are now put back, and `a_file_is_the_same_however_many_of_its_groups_were_copied` tries every type of column.

**Cost.** Nothing without a stop. A stop syncs the two files, and each `resume` copies them once.
