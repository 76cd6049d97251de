# An agent removed a user's file that was named nearly like an epoch's

A `1-2.epoch` in `saved/` was taken for an old epoch's file, and removed. A higher number would have been taken for the disk's last epoch.

Only the exact spelling now counts. The test is `only_an_epochs_own_spelling_names_it`, in `crates/engine/checkpoint`. The fix cost nothing.

**Tried against it.** A real agent had 290 files whose names differed from its own by case, a sign, a zero or a suffix. It removed none, but for those that began with the id of a run that was deleted.
But one that was [named nearly like the disk's label](users-file-passes-for-a-disks-mark.md) made it refuse every write.
