# With an operator's etcd, no run was taken while a new host was down

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After a change of hosts, with one of them down, every request got 503 for a record of "another cluster".

**The cause.** An interim generation has no ancestors, so the old hosts' record was a stranger's to it.

**The fix.** It may replace the record of a generation that had most of its hosts, or most of whose hosts it has, once no coordinator answers for that. The generation that takes in its folders may replace its record in turn.

**The test.** `test_an_operators_etcd_passes_to_an_interim_and_on_when_the_awaited_host` in `testing/operations/test_generations.py`.

**The cost.** None seen.
