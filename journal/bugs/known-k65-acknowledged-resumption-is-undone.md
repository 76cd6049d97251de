# An acknowledged resumption was undone by an earlier cancel

**Who found it.** A reading of the code, and then independent testing of the operator's tools.

**How it showed.** Two hosts were restored from backups that predated a cancel. A resumption got 204, and the run stopped again when the third host returned.

**The cause.** A resumption superseded only the commands that its client had seen, and of two with no known order a cancel wins. A ticket did not show under which record it was read, so the resumption might have been held up since before the cancel.

**The fix.** A ticket has 14 bits of the record's lineage. A resumption whose ticket is of the present record came after every other record's commands, and leaves a mark that says so. The coordinator supersedes the earlier records' cancels that late disks bring for a run with that mark. One with no ticket gets a 503 unless it is known to be newer than the record.

To refuse resumptions while the list is incomplete would have been simpler, but one dead machine would then block `resume` after every power cut.

**The test.** `a_resumption_that_is_given_in_doubt_outlasts_a_late_disks_cancel_unless_it_may_be_the_older` in the coordinator's `census/tests.rs`. The simulator's second rule of commands now covers such resumptions too.

**The cost.** Sixteen bytes in such a run's entry. A ticket of an earlier record passes for current once in 16,383 times. If etcd is lost again before the late disk returns, the order is unknown, and the cancel wins.
