# A cancel of a submission in flight got 404

**How it showed.** The cancel was told that there was no such run. The submission ended all the same, or, if its manifest was on its way to
the disks, was listed and started later.

**The cause.** The coordinator ended the job first, and then looked only at the manifests that heartbeats had told of.

**The fix.** A submission that has saved nothing is called off, and the cancel succeeds. If a manifest may be on a disk, the submission goes
on and the cancel gets 503 until the run is listed.

**The tests.** `a_cancel_calls_off_a_submission_that_has_saved_nothing_and_waits_for_one_that_may_have` in
`crates/engine/protocol/src/coordinator/census/tests.rs`.

**The cost.** None.
