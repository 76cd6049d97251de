# `report` could fail as it set two files aside

In a folder with no checksums, `report` now and then exited with 1 and "set-aside: File exists". It writes the page and `links.fgb` side by side, and both found that folder missing and made it.

One that has just been made is now accepted. The test is `files_can_be_set_aside_at_the_same_moment`, in `crates/cluster/results`. The fix cost nothing.

**Tried against it.** `report` never failed in 60 tries, alone or with one or two others beside it. But two at once could [empty the file that they set aside](two-reports-empty-a-users-file.md).
