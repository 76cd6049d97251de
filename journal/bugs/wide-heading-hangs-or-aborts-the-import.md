# Wide heading hangs or aborts the import

**Who found it.** Independent testing with hostile files.

**How it showed.** 100,000 columns took over 20 s, and 60 million aborted.

**The cause.** Each heading went through all the others, and columns had no limit.

**The fix.** That is done once. There may be 65,536 columns, and fields count towards the limit on a row.

**The test.** `small_files_cannot_fill_the_memory`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** None is known.
