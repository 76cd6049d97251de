# A new host let the interim generation take a used id

**Who found it.** Independent testing of the operator's tools.

**How it showed.** While a host was awaited, one with an empty disk coordinated, and took another scenario under the id of a finished run.

**The cause.** Only the agent's own disk was searched for the id.

**The fix.** Every machine that is up is asked, and most of the first hosts must answer. An id that only absent disks know of is still not seen.

**The test.** `test_an_interim_takes_no_id_that_a_machine_in_reach_has_used` in `testing/operations/test_generations.py`.

**The cost.** Until the awaited host comes, each submission makes every machine read its catalogs.
