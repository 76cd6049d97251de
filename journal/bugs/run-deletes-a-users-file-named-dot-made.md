# `run` deleted a user's file named `.made`

**Who found it.** Independent testing of the clients.

**How it showed.** The file was gone from a new results folder, with no message.

**The cause.** A first index removed whatever had one of three names that earlier releases used.

**The fix.** They are removed only from a folder that holds a run, and only if their kind and contents are those of an earlier release.

**The test.** `a_users_hidden_files_and_notes_are_kept`, in `crates/cli/tests/end_to_end/agreeing_readers.rs`.

**The cost.** None.
