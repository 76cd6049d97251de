# The plans that a worker had decoded escaped its budget

**How it showed.** In a study of 300,000 trips, a worker of a release build with 32 MiB had 66 resident. Of those 25 were the program's pages, which all workers share, and
41 its own. The same trips without a study take 15. With 600,000 trips and 48 MiB it had 79 of its own. The excess comes with the first run that reads the plans, and stays.
It is no speculation, and has nothing to do with [heavy ticks](heavy-tick-stops-a-run.md). The results are right.

**The cause,** found by reading. A worker kept up to 64 MiB of an earlier run's decoded parts (`rows/src/earlier.rs`), in case its next tile needed the same. Nothing counted them, and they were kept
until its epoch ended. A plan took 64 bytes there, so 18 and 37 MiB in these studies, which is about the excess. The usual budget had room for it.

**The fix,** which [sheaves](../study-inputs.md) have since replaced. A part is decoded 8,192 rows at a time, and four such stretches are kept. Besides those a worker holds one undecoded part of each table, and its place in it.

**The tests.** `the_plans_that_a_worker_reads_keep_it_to_its_budget` in `cli/tests/end_to_end` is the reproducer, with the same study and limit. Its worker now has 45 MiB of its own, where 60 are allowed.
`an_earlier_runs_rows_are_read_without_holding_its_parts_decoded` in `testing/simulator/tests/limits` weighs the heap with the largest parts, and `ranges_of_large_parts_are_exact_in_any_order` checks the rows.

**The cost.** A part is decoded once to find where its stretches end, and again to be read, and may be fetched for each. A tile that moves may have its part fetched anew, so a large study whose tiles are forced to keep moving takes four or five times as long.
What is kept, which is a part's file and under 5 MiB more, comes out of the 30% of the budget that speculation leaves.

**Tried against it,** by a second reader. Studies of 0.6 and 1.5 million trips had the same digests with and without the fix, with tiles moving, and the larger with tiles scattered too. With no forced moves they took about as long.
Moves cost more: with `--churn 0.3` every 150 ms, the larger took 45 and 62 s, where it had taken 12 and 13. Slower moves leave less time between them, so four times as many LPs moved. With half of the tiles moving every 20 ms, neither build finished in 70 s.
