# Subfolders were passed over in silence

**How it showed.** Signal timings in a subfolder of the network were neither read nor listed.

**Cause.** Only the folder's own files were looked at.

**Fix.** A subfolder that holds a file which may bear on traffic is listed as not used, unless it is hidden or holds this
program's results.

**Test.** `what_is_given_and_not_used_reaches_the_results`, in `crates/models/traffic/import/tests/import/caveats.rs`.

**Tried against it.** A symbolic link to a file that is gone, in the folder or below it, was passed over in silence, and by reading so was
a table or a subfolder that cannot be opened. They are listed now (`a_link_to_a_file_that_is_gone_is_listed`).
