# `resume` kept a summary with wrong counts

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** Readers refused the folder and named `resume`, which changed nothing.

**The cause.** A folder whose parts made up its digest was whole, whatever its `rows` said.

**The fix.** The rows are counted again, and a summary that differs is set aside. A first version counted a stray part too, which the black-box story `folders` caught.

**The test.** `a_finished_folder_that_has_since_been_harmed_keeps_every_named_run`, in `crates/cli/tests/end_to_end/deleting.rs`.

**The cost.** None.
