# Changing the hosts back hid an interim's run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two hosts were to become four, and one never came. A run that finished meanwhile got 404 under the old list.

**The cause.** An interim joined only a list with most of its hosts, and two of four are not most.

**The fix.** Half are enough if they are most of the present list, since the other half are no majority.

**The test.** `test_an_interims_run_joins_half_of_its_hosts`.

**The cost.** None.
