# A copy of an earlier release's study deleted the original's runs

**Who found it.** Independent testing of the fixes to copied studies.

**How it showed.** A stopped study of `9ef12375` was copied, and the copy was resumed. The original then needed `--recompute`.

**The cause.** That release's record does not say which folder it belongs to, and such a folder was taken for the original.

**The fix.** Nothing proves those finished runs to be the folder's own, so it deletes none. To treat it as a copy outright would also have kept them
from `--keep` for ever.

**The test.** `test_a_copy_of_an_earlier_releases_study_leaves_the_originals_runs`, which failed before.

**The cost.** A study that began under an earlier release leaves a few more runs. Once one copy has finished, the other has the time of `--keep` to go
on.
