# A kill just after `chain.json` lost `--counts`

`assign` copied the counts into the folder after it had written `chain.json`, so a study that was killed between the two was
resumed without them.

They are now [written first of all](results-overwrite-users-files.md). The test
`a_study_that_is_killed_as_it_begins_keeps_its_counts` kills the command at each of its first six renames, and fails at `bd93a2d`.

**Tried against it.** A study with counts was killed at about 150 further points, and always had them in the end.
