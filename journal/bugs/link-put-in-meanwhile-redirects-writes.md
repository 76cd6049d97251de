# A link that was put into a folder while a command ran redirected its writes

**Who found it.** [The audit of users' folders](audit-of-users-folders.md).

**How it showed.** With a table's folder, `runs` or `set-aside` swapped for a symbolic link, files were written and removed outside the results
folder.

**The cause.** Links were looked for once, when the folder was taken.

**The fix.** Every renaming, removal and new folder goes through a handle on its parent, which is opened a step at a time without following links.
Local agents [were mended later](local-agent-follows-a-link-put-in-while-it-runs.md).

**The test.** `a_link_that_is_put_in_while_it_works_leads_no_change_out_of_the_folder` in `crates/cluster/results/tests/folders/writers.rs`.

**The cost.** One to four more `open` calls for each change.
