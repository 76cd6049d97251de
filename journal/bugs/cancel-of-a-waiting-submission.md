# A cancel of a submission in flight got 404

**How it showed.** The cancel was told that there was no such run. The submission ended all the same, or, if its manifest was on its way to
the disks, was listed and started later.

**The cause.** The coordinator ended the job first, and then looked only at the manifests that heartbeats had told of.

**The fix.** A submission that has saved nothing is called off, and the cancel succeeds. If a manifest may be on a disk, the submission goes
on and the cancel gets 503 until the run is listed.

**The tests.** `a_cancel_calls_off_a_submission_that_has_saved_nothing_and_waits_for_one_that_may_have` in
`crates/engine/coordinator/src/census/tests.rs`.

**The cost.** None.

**Tried against it.** With real processes and one host of two down, the cancel got 204, the submission got 410, and no run or file was left.
If that host had never been heard, the cancel got 503 for all of the 90 s that it was repeated, since the run might be there.
