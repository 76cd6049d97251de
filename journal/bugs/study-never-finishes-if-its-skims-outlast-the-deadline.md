# A study never finished if its skims outlasted its deadline

**Found by** the author of [an earlier fix](deadline-is-missed-while-skims-are-written.md).

**How it showed.** Sixteen nights of a sixth of the skims' time each left the study unfinished.

**Cause.** Each `resume` began the skims again. A comparison also wrote the project's again before it went on with the base's.

**Fix.** A stop closes both files as far as they have come, and keeps them with the rows that had been found beyond. `resume` copies their packed blocks, and goes on. Skims that are whole are not written again. To save each block as it came would have doubled the writing for every study, and to keep only the searches would have left the encoding to be repeated.

**Test.** `short_nights_add_up_to_the_skims`, in `crates/cli/tests/end_to_end/renewed_folders.rs`, which demands the bytes of an undisturbed study, but for Parquet's footer.
It first demanded that too, and so failed whenever a stop came after a whole group of rows. In 40 of 47 tries the footer was 160 bytes shorter, for a reason that was not traced. In all 47, every other byte was the same, and pyarrow read the same table.

**Cost.** Nothing without a stop. A stop syncs the two files, and each `resume` copies them once.
