# Results replaced the user's own files

`run` and `assign` replaced a `links.csv`, `counts.csv`, `skims.omx` and others without a word, since a new folder was checked for
only three names.

Every name is now checked before anything is written, and marked before it is used
([audit-of-users-folders.md](audit-of-users-folders.md)). A file that has just the contents that would be written is let be, so
`--out` may still be the imported network's own folder. The test `every_name_that_a_command_writes_is_refused_if_it_is_taken`
takes its names from what each command leaves, so it covers files that are added later.

**Tried against it.** A file that took one of the program's names after the run, or in the folder of an earlier build, [broke
it](marks-do-not-prove-a-file.md).
