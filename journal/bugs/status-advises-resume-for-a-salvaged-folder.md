# `status` advised `resume` for a salvaged folder

**Who found it.** Independent testing of folders, as a lead.

**How it showed.** With a part missing, `status`, `report` and Python said that `resume` mends it. That refuses a salvaged folder.

**The cause.** The advice did not ask what kind of folder it was.

**The fix.** `Folder::remedy` advises another `salvage` for such a folder, and so does Python.

**The test.** `nothing_advises_resuming_a_salvaged_folder` in `crates/cli/tests/end_to_end/salvaging.rs`.

**The cost.** None.
