# An agent's manifest could make the client write outside `--out`

The client wrote parts under the manifest's table names, so a table named `../old` led out of the folder.

A manifest with a name that no table may have is now refused as it is read, and parts are copied only into the tables that the
folder was taken for. The test is `a_table_that_is_not_the_runs_own_is_written_nowhere`.

**Tried against it.** The reproducer was run again. By reading, `salvage` and a study's copies check the names before they make a
folder, and early parts are written only as drafts at the top.
