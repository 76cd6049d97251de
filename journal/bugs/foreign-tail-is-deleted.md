# A foreign `tail.parquet` was deleted

When a table's next part arrived, any file named `tail.parquet` was removed unread, and a stop replaced it in the same way.

A tail is now destroyed only if the file that takes its place begins with all its rows. Otherwise it is set aside. The test is
`a_foreign_tail_is_set_aside`.

**Tried against it.** A pipe under that name makes `resume` refuse the folder, with no hang. A foreign tail that is sound Parquet
was [read as the run's](readers-take-other-rows.md), though it was not destroyed.
