# `cancel` returned before the folder could be resumed

**Who found it.** Independent testing of the clients.

**How it showed.** `resume` straight after `cancel FOLDER` was refused, and the folder had no summary.

**The cause.** It returned as soon as the agents had answered.

**The fix.** It waits for the folder's lock, for up to `--wait`, and says so if that is still held. Nor does it call a run ended while a `resume` is
checking its folder.

**The test.** `cancel_returns_once_the_folder_can_be_resumed`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** `cancel FOLDER` takes as long as the stop does.
