# One audit of a results folder

**The problem.** `delete`, `status`, `follow`, `report` and Python each had a rule for what a folder lacks. Outside tests found a hole in each,
and two of those [lost data](bugs/delete-gives-up-the-only-good-copy-of-a-damaged-part.md).

**The choice.** `Folder::audit` holds each file to the index, by the rule that readers use. `crates/runs/run/src/audit.rs` adds what the summary
and a manifest count. That is the cluster's manifest, or the one in a killed local run's `machines/`. `status`, `delete` and `follow` go by it.
`report` and Python check files as they read them, and ask it only what a killed command had yet to copy.

**Options that were weighed, and not built.** A `run.json` could have been known by its keys, which would spare older folders a file in
`set-aside/`. But an edited value would then be lost. A summary could list damaged parts, but Ctrl-C would then have to read the whole folder.

**What is left.** `verify` goes by a sequential run, a summary by footers, and Python still compares checksums itself.
`crates/cli/tests/end_to_end/agreeing_readers.rs` holds `status`, `follow` and `verify` to each other after drawn kills and damage. No cost was measured.
