# A drain let go of work that was only lent

**Who found it.** Independent testing of the fixes.

**How it showed.** An offshoot finished a cancelled run, and the hosts were changed back. Its machines were drained and erased, and 20 of 35 parts
were then on no disk.

**The cause.** The loans that mend a tie linked every piece of a shared run, also those past the cluster's GVT. The drain took those for adopted, and
no manifest named them.

**The fix.** A run is lent only if the cluster has finished it, or the lender's catalog shows that it went no further. To compare the two catalogs
during the drain was tried first, and did not work on the drained guest.

**The test.** `test_a_drain_waits_for_the_adoption_of_work_that_was_only_lent`, which failed before.

**The cost.** Any other unfinished run needs `adopt`.
