# Taking a store away revived a deleted run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The files were copied to a store, and a run was deleted there. Without `--store` the agents listed it again.

**The cause.** A change of `--store` was checked only for files that it would leave behind, and a deletion has none.

**The fix.** It is also refused if the catalog that would be left has anything later about a run in the other, such as a deletion or a cancel.

**The test.** `test_an_agent_does_not_go_back_to_files_that_were_copied_to_its_store` in `testing/operations/test_generations.py`.

**The cost.** Both catalogs are read at such a change.
