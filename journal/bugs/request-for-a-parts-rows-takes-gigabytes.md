# A request for a part's rows took gigabytes

**Found by** independent testing of the guards, under stress and bad input.

**How it showed.** One body of 20 MB, with ten million nameless columns, took an agent to 2,585 MiB.

**The cause.** The limit of 64 MiB was meant for the set of LPs, which hardly grows as it is decoded. The table could use it too, and grows a hundredfold. Both were decoded before any turn was taken.

**The fix.** The table must lie in the first 64 KiB, and the request is decoded in its turn.

**The test.** `no_body_grows_past_the_budget_as_it_is_decoded` posts such a body to every route but `/drain`. Without the fix it took 523 MiB.

**The cost.** On a cluster, a later run cannot read a table whose columns' names pass 64 KiB together.
