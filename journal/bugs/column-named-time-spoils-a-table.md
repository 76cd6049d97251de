# A column named `time` spoilt its table

**Who found it.** Independent testing of the kernel, with models of its own.

**How it showed.** The run finished, and pyarrow could not read the table. Of two totals with one name, one was lost.

**The cause.** Only tables' names were checked.

**The fix.** `run` refuses repeated names of columns and totals. Stored results that have them still open.

**The test.** `columns_and_totals_need_names_of_their_own`, in `crates/engine/model/src/spec.rs`.

**The cost.** Such a model must rename the column.
