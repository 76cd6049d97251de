# A finished study lacked files after a power cut

On ext4 without a journal, a finished study lost `routes/` and `runs/`. A write synced the top folder, and not the one that the
file went into. `skims.omx` was not synced at all.

A write now syncs the folder that it names the file in, and each new folder is synced with its parent. So are `skims.omx`, the
report, an import's files, and the tables of a stopped run before its summary. The test
`every_file_of_a_study_is_synced_and_so_is_its_name` reads the system calls with `strace`. The cost is a few more syncs for each
run of a study.

**Tried against it.** By reading, every write of a study, of `report` and of the list of checksums is synced before its name, and
the name after it. Kills before over 100 of those syncs were all recovered from. The reproducer was run again.
