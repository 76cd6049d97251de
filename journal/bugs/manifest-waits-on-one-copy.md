# The manifest of a run that waits can stay on one disk (open)

**How it showed.** In seed 84016766 a run waited for absent machines that might have had its build. One disk had its manifest, and a new machine got no copy for the whole patience.

**The cause.** Only an epoch writes a manifest, and this run could open none.

**What was tried.** [The copying of pieces](pieces-wait-on-one-copy.md) now serves this wait too. Copying the manifest in the same way was not tried, since a new record
takes a last manifest on `--copies` disks as proof that the run finished.

**The test.** `the_manifest_of_a_run_that_waits_is_copied_again` in `testing/simulator/tests/sim/known_bugs.rs` is expected to fail.
