# A retried submission outlives the cancel of its folder

**Found by** independent testing of [the fix for waiting submissions](cancel-of-a-folder-leaves-a-waiting-submission.md), which brought it back from `9ef12375`.

**How it showed.** `cancel FOLDER` called off a submission just as a lost link returned. `run` sent it again, `cancel` exited with 0, and the run started later.

**The cause.** While it waited for the folder's command, `cancel` repeated itself only for a listed run.

**The fix.** It calls off a submission there too.

**It has no test of its own,** since it is a race, which hit 7 runs of 12.
