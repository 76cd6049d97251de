# A finished run that awaited its holders did not say so

**Who found it.** A review of what the documents admit.

**How it showed.** A power cut destroyed both holders of a part. The run was shown as finished, with no reason, for as long as nobody retired them.

**The cause.** The wait was known only to the coordinator's repairs.

**The fix.** The run's status names the piece and the machines, and says how to end the wait. So does the answer to a reader whose manifest is out of reach. The run cannot stop by itself, for [no design can tell a destroyed machine from a slow one](../awaiting-holders.md#what-no-design-can-do).

**The test.** `test_a_finished_run_names_the_holders_that_it_awaits_after_a_power_cut` in `testing/operations/test_repairs.py`, and every seed of the simulator, whose operator retires only the machines that are named.

**The cost.** One more request for such a status, while machines are awaited.
