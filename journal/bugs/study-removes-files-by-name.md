# A study removed a user's files from its working folders

**How it showed.** A file that someone had put in `runs/NAME` was deleted if it was named like a part, a tail, a timeline or a trace.
Anything at all in `machines/N/saved` was deleted when the study finished.

**Fix.** In `runs/NAME` a file is destroyed only if [a checksum](marks-do-not-prove-a-file.md) proves it, and is otherwise set aside.
From `saved` only the files that are named after a run, an epoch or a cluster go, with drafts and the tombstones. The rest stays.

**Test.** `a_study_frees_its_working_folders_of_its_own_files_alone`, in `crates/cli/tests/end_to_end/unproved_files.rs`.

**Cost.** Each copy is read once more before it is removed. The copies that an earlier build left in an unfinished study are set aside
and not removed.

**Tried against it.** Ten files were planted in every folder of an interrupted study, which was then resumed, with and without `--recompute`. All those in
`runs/` were kept. At `79c8876` a local study still destroyed `notes.draft`, a folder `thesis.draft` and two names with 16 digits in `saved`, and all that was in `local/register`.
