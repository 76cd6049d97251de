# Fresh seeds that still fail (open)

Since the simulator began to [draw more faults](faults-that-were-never-drawn.md), 32 of 160,000 fresh seeds have failed, and 88100215 in a smaller batch. Six have been mended,
and two are [open](waiting-run-holds-the-queue.md) [bugs](manifest-waits-on-one-copy.md) with files of their own. These are the other 25. Each is kept in
`testing/simulator/open-cases`, and `the_other_open_cases_keep_the_promises` is expected to fail. No fix has been tried for any, and the checker has been taught no excuse.

| seeds | the checker's complaint | what is known |
|---|---|---|
| 86003828 | A run has lost its settings | It was resumed with more copies, and then took up a finished checkpoint. A finished run keeps the copies that it had |
| 85020501, 85024812 | A needless stop for repeated failures | Not looked into |
| 84027810, 85046188, 85079994, 85088512, 86011339 | The cluster is stuck | In the first, every listed host was destroyed, and a half-saved run could not be taken |
| 85042542 | A needless stall | Not looked into |
| 84002305, 85012729 | A fault is logged twice | In the first, a refused submission was tried again at once |
