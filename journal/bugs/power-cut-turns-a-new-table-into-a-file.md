# A power cut turned a new table's folder into a file

**Who found it.** Independent testing of saved data.

**How it showed.** On ext4 with no journal, after a cut early in a study's last run, every `resume` stopped with "Not a directory". After a cut that
followed a finished study, `final/index.json` was an older one, and once had another file's bytes.

**The cause.** A new folder's name was synced, and the folder was not. On the disk its inode was still that of a removed file. The index's last
renaming was never synced.

**The fix.** A new folder is synced before its name: a table's, the results folder, and an agent's. Each renaming of the index is synced.
A cut between the two steps can still leave a file in a table's place, so `resume` sets that aside.

**The test.** `a_new_folder_is_synced_before_its_name_and_a_file_in_its_place_is_set_aside` in `crates/cli/tests/end_to_end/users_files.rs`.

**The cost.** One sync for each new folder, and one for each change of the index.
