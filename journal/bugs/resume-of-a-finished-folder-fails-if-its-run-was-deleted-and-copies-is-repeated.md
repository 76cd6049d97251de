# `resume --copies` of a finished folder failed once its run was deleted

**Who found it.** Independent testing of the operator's tools. Release 0.7 did not have it.

**How it showed.** A script that repeated its options exited with 2 on a whole folder, with "has been deleted".

**The cause.** `--copies` is now always sent, since the cluster may have another number than the folder. The refusal for a deleted run became the command's own.

**The fix.** If the number is the one that the folder records, that refusal is only a note. A new number for a deleted run still fails.

**The test.** Its reproducer, which runs as a mended bug.

**The cost.** None.
