# A foreign `tail.parquet` was deleted

When a table's next part arrived, any file named `tail.parquet` was removed unread, and a stop replaced it in the same way.

A tail is now destroyed only if the file that takes its place begins with all its rows. Otherwise it is set aside. The test is
`a_foreign_tail_is_set_aside`.
