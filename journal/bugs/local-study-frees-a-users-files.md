# A local study destroyed a user's files among its agents' own

**How it showed.** A finishing study removed `notes.draft`, a whole folder `thesis.draft` and `2027010509300000-notes.txt` from `machines/0/saved`, and all that
was in `local/register`. An agent that started removed any file in `saved` whose name ended in `.draft`.

**The cause.** They went by the beginning or the end of a name, and took the register's folder whole.

**The fix.** Only a plain file is removed, and only if its whole name is one that the store or the register gives. An agent also removes empty drafts, which its
labels leave. Anything else in `local/register/record` is set aside, since a register is made anew only where that folder is absent.

**The test.** `a_local_study_frees_only_what_its_agents_wrote`, in `crates/cli/tests/end_to_end/users_files.rs`. The cost is that files with the names of a format
which this build does not know are left behind.

**Tried against it.** The case that showed it was run again. It puts ten files in every folder of a stopped local study, and none of the 140 was lost to `resume`, with or without `--recompute`.

**Tried against it again.** Fourteen names near the agents' own were put in each of six folders of a stopped local study, which was then resumed. Links to a folder outside were refused, and nothing behind them was touched.
At `04323e0` two of the 84 files were lost: an agent took `1-2.epoch` and `01-00000002.epoch` in `saved` for old epochs.
