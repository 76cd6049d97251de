# Questions about the disk escaped the budget

**Found by** independent testing of the guards, under stress and bad input.

**How it showed.** 400 requests for `/disk/origin` took an agent from 51 to 656 MiB, on 430 threads.

**The cause.** Each got a thread of its own that listed the whole disk. Requests for a manifest did the same.

**The fix.** Such work goes through `DiskJobs` in the budget, and keeps its turn until it ends, even if its client has left. Listings and manifests have separate
lines, so that a flood of the first does not hold up a status. One line for all routes was rejected, since agents ask each other and could deadlock in it.
`GET /foreign`, which gathers every machine's listing, is made for one client at a time.

**The test.** `no_question_takes_a_thread_for_each_client` floods every route that the router names, so it covers later ones too. Without the fix `/disk/origin` went from 44 threads to 138.

**The cost.** A third listing waits for one of the first two.
