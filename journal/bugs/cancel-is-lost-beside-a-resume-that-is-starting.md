# A cancel was lost beside a `resume` that was starting

**Who found it.** Independent testing of the clients, after the audit of folders.

**How it showed.** `cancel` exited with 0, and the local run went on.

**The cause.** A folder with a summary, or with no agents yet, was taken for one whose run had ended.

**The fix.** That of [cancel-returns-before-the-folder-can-be-resumed](cancel-returns-before-the-folder-can-be-resumed.md). And while `cancel` waits
for the folder, it cancels again if the run goes on.

**The test.** `cancel_stops_a_resume_that_is_only_starting`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** None.
