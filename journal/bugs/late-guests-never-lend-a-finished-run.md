# Late guests never lend a finished run

**Found by** independent testing of the operator's tools.

**How it showed.** The hosts were changed back, and two guests with the only copies of 10 of 27 parts came after the run's patience. The run said that no copy was left, even after a resumption.

**The cause.** Only a run whose outcome is finished was lent, and the cluster had stopped this one for the very pieces that it needed.

**The fix.** A folder also lends a run that it has as finished, if the cluster's GVT is the same. No later part can exist then, which is what the rule guards against.

**The test** is `a_run_is_lent_only_if_the_cluster_has_reached_its_end`.

**The cost.** None.
