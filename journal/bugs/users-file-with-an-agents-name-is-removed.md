# A user's file with just an agent's name was destroyed

**Who found it.** [The audit of users' folders](audit-of-users-folders.md).

**How it showed.** Files such as `tombstones` and `catalog-room` under `machines/0/saved` were gone after `resume`.

**The cause.** Local agents, and the study that frees their files, went by names alone.

**The fix.** The contents must agree too: a piece has its hash, the catalog's room has zeros, and anything else is empty or ends in its checksum. What
fails is set aside, before the agents start and before their files are freed. A draft such as `tombstones.1.draft` may be cut anywhere, so nothing can
tell it from a namesake. Nor can a running agent tell a namesake from its own damaged piece, manifest or catalog, whose names hold a drawn id or a
hash.

**The test.** `files_with_just_the_names_of_an_agents_are_set_aside` in `crates/cli/tests/end_to_end/users_files.rs`.

**The cost.** A local study reads its last runs' pieces once more as it ends, and sets a damaged one aside.
