# A drain lets go of a shut-out folder's only checkpoint

**Found by** independent testing of the operator's tools.

**How it showed.** Two machines had a cancelled run's only tail and state, and no part. They served under other hosts, returned, and were restarted. `drain` released both, and 2 of 6 pieces were then on no disk.

**The cause.** Only parts and scenarios could make a run unadopted, and a repair had put the scenario in the home.

**The fix.** State and tails count too, if a manifest of the folder lists them. They are excused only on proof: the home's catalog has the run finished or further on, or the home has a manifest as far that does without them.

**The test** is `a_checkpoint_is_unadopted_until_the_home_has_it_or_one_as_far`.

**The cost.** An agent with other folders reads a few more manifests at its start, and a drain may ask for `adopt` where it did not.
