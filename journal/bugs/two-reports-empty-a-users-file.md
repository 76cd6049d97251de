# Two reports at once could empty a user's file

**How it showed.** A folder with no checksums had a user's own `report.html` and `links.fgb`. In 2 of 40 tries with more than one `report` at once, one of those was not kept.

**The cause.** Both commands found the name in `set-aside/` free. The first linked the file there. The second's link failed, so it copied the file, onto itself.

**The fix.** A command locks `set-aside/` while it chooses a name and takes it.

**The test.** `a_file_that_several_commands_replace_at_once_is_kept`, in `crates/cluster/results/src/setting_aside.rs`.

**The cost.** A command that is paused at just that moment holds up another that has something to set aside.

**Tried against it.** Both of the user's files were kept in 40 tries with two or three commands at once.
