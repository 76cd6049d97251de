# Uniting two folders could drop the only good copy

**Found by** a review of the code, before any release had it.

**How it showed.** By reading: of two files with one name the home's was kept unchecked, and the other removed. A folder with two names would have been emptied.

**The cause.** A name was taken for proof of the contents.

**The fix.** A file that both have is read, and replaced if only the other is intact. Catalogs are merged by their items. A read that fails ends the attempt with nothing removed.

**The test.** `two_folders_of_one_cluster_keep_every_run_every_deletion_and_the_intact_copy_of_each_file` in `crates/cluster/node/src/saved/uniting_tests.rs`. Also `a_folder_under_two_names_is_not_emptied`.

**The cost.** Shared files are read once.
