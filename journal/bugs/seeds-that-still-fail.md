# Fresh seeds that still fail (open)

Since the simulator began to [draw more faults](faults-that-were-never-drawn.md), 32 of 160,000 fresh seeds have failed, and 88100215 in a smaller batch. Six have been mended,
and two are [open](waiting-run-holds-the-queue.md) [bugs](manifest-waits-on-one-copy.md) with files of their own. These are the other 25. Each is kept in
`testing/simulator/open-cases`, and `the_other_open_cases_keep_the_promises` is expected to fail. No fix has been tried for any, and the checker has been taught no excuse.

| seeds | the checker's complaint | what is known |
|---|---|---|
| 86003828 | A run has lost its settings | It was resumed with more copies, and then took up a finished checkpoint. A finished run keeps the copies that it had. It has since ceased to fail in 300 attempts, for no known reason |
