# Every place that replaces or removes a file in a user's folder

**The rule.** A command replaces or removes only what it made, and is refused with exit code 2 before it starts if a name that it
needs is taken. It is kept in one place, `Writer` (`crates/cluster/results/src/writer.rs`). A name at the top of the folder is marked
in `.made/` just before it is first used. An unmarked name is never removed, and whatever has one is set aside before a write.
Under a marked name, a file is destroyed only if [its checksum](marks-do-not-prove-a-file.md) shows that it is as it was written.

A list of names that is checked only at the start was the other option. It cannot tell the user's `skims.omx`, put into a stopped study,
from the study's own, and `report` would have nothing to go by. The marks cost two syncs for each name.

| place | what makes it safe |
|---|---|
| Labels, `counts.csv` | Checked at the start. One with the same contents is left alone, and one that was edited is set aside by `resume` |
| `run.json`, `chain.json`, `summary.json` | A folder that has any of them is refused for a new run. Their versions are checked under the lock |
| The timeline, the trace, `scenario-files.bin`, `cluster.json`, a study's tables and JSON | Checked at the start and by `resume`, with their versions, and marked. A timeline that cannot be read is set aside |
| Parts | Never destroyed. One that is wrong is set aside, and one of an unknown version is refused |
| A tail | Destroyed only for a file that begins with all its rows |
| `set-aside/` | Nothing in it is replaced: a name that is taken gets a `~` |
| `report.html`, `links.fgb` | Replaced or removed only if marked, and destroyed only if proved. `report` is refused if they are not marked |
| Drafts | Their names begin with `.draft-tidewarp-`. The prefix was `.draft-`, which a user's file might have. They are cleared only once the folder is accepted |
| `machines/`, `local/` | Needed only by a local run. A study frees only [the agents' own files](local-study-frees-a-users-files.md) in `saved` and in the register |
| `runs/` | Marked, and only the folders that the record names are cleared, of files that are named like a table's. The rest is set aside. The record's names are checked |
| `final/`, `base/`, `project/` | Marked, and a run in them must read one of the study's own runs |
| A refused run, study or comparison | Removes its proved files, and its folders only if they are then empty |
| `salvage` | Takes its folder as `run` does, with `after-gaps/` |
| `import`, `credentials` | Refuse a name that exists, if only as a broken link, and create each file exclusively |
| `example` | Takes only a folder that is absent or empty. One that cannot be listed is refused |
| Python | Writes nothing itself. It uses a `links.fgb` only if it is marked |

**Errors that were taken for absence.** A table that could not be listed counted as empty, both for a new run and when `resume` asked
whether anything had been saved. A timeline that could not be read was replaced. A part whose presence could not be told ended the
report's table. Each now fails, or errs on the side of keeping. A part that cannot be read still counts as damaged, since it is only set aside.

**What is left.** The old drafts of an earlier build stay. Files with just the names of an agent's were [mended later](users-file-with-an-agents-name-is-removed.md).
The list of checksums and the agents' logs are added to in place, so they grow in a copy that was made with hard links too.
The checks for links were made only once, which was [mended too, but for local agents](link-put-in-meanwhile-redirects-writes.md).

The tests are in `crates/cli/tests/end_to_end/users_files.rs`.

**Tried against it.** Each name in the top two levels of a study and of a local run was made in turn a symbolic link and a hard
link to something outside, before `report` and `resume`. Nothing outside changed, but for those additions. Pipes in place of eight
of the files made no command hang. Folders with no marks, and marks that outlast their files, [broke
it](marks-do-not-prove-a-file.md).
