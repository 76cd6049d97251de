# The black-box judge demanded rows that the rig had destroyed

**How it showed.** In `seed-9023` the rig wiped every holder of some pieces, and with them most of etcd. `resume --recompute` began afresh, and
`salvage` came before it had passed the harmed checkpoint. The judge demanded every row below the old GVT, though no disk had them.

**The fix.** If the furthest manifest is still the one that the rig harmed, and the run has started afresh since, `salvage` owes the whole parts that
have been offered again. In every other case it owes what it did. It is not asked for the tail that was made again, since that belongs to a lower manifest.

**The test.** `test_of_a_destroyed_checkpoint_salvage_owes_the_parts_made_again` has a history on each side of each condition.

Two faults of the rig were mended with it. In `seed-9035` the one machine that was left had joined late, and the clients lacked its URL, so they
never heard of the stop; they are now given it. And the storm recorded a stream as `stopped` if its reader left on a heartbeat. No demand changed for either.

A second reader found that too loose, since the harm may have spared other parts. So the rig now counts the rows that it has spared, whichever one disk is left out,
and until it damages another disk every `salvage` must find as many. `test_of_a_destroyed_checkpoint_salvage_owes_what_was_spared` has both sides.

None of these changes costs anything.
