# A part that was changed with its time put back went unnoticed

A part was known by its inode, size and time of modification, all of which a writer can keep.

The time of the inode's last change now counts too. If anything differs, the part is read again and compared by its hash, so a
hard link or a `chmod` does no harm. The test is `a_part_that_is_changed_is_noticed_though_its_time_is_put_back`. The cost is one
hash of each part.

**Tried against it.** The reproducer was run again. By reading, `resume` and a study's folders go through the same check, and it
falls back on the hash for any change of the inode. A change after the command has ended was [not seen by all
readers](readers-take-other-rows.md).
