# A drain let go of an offshoot's run that was under way

**Who found it.** Independent testing of the fixes.

**How it showed.** The hosts were changed back while an offshoot's run was going. After both drains and erasures, 7 of 20 saved parts were on no disk.

**The cause.** [The fix before](drain-lets-go-of-work-that-was-only-lent.md) trusted the catalog's GVT, which lags while a run is going.

**The fix.** Only a run that the cluster has finished is lent.

**The test.** `test_a_drain_waits_for_the_adoption_of_work_that_was_only_lent`, under way.

**The cost.** An unfinished run with pieces only in shut-out folders needs `adopt`.
