# A resumption with a record's first date lifted no cancel that came late

**Who found it.** The project's own campaign, in seed 2200028298 at `76c629e3`. It has not been seen on real processes.

**How it showed.** A run was cancelled, a power cut lost the record, and the run was resumed. A host that booted late had the cancel, and the run was stopped again.

**The cause.** A resumption lifts every cancel of an earlier record, however late it is heard. The run's cancels note the revision that the client had read, and 0 there means that there was no resumption.
But a new record began at revision 0, and stayed there until its first change. The client had read its date in that time.

**The fix.** A record begins at revision 1.

**The tests.** `a_resumption_with_a_records_very_first_date_lifts_a_cancel_that_a_late_disk_brings` in `crates/engine/coordinator/src/census/tests.rs`, and the kept case `lifted-cancel-comes-back`.

**The cost.** None. No format changes.
