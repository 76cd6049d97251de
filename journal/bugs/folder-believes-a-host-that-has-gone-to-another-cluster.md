# A folder believed a host that had gone to another cluster

**Who found it.** Independent testing of the clients.

**How it showed.** `resume` said that every checkpoint was lost, while the run's own cluster served it.

**The cause.** Learnt hosts were saved among the named URLs, without the cluster's id.

**The fix.** The request keeps the id with the hosts. While any agent of that cluster answers, no other is believed, not even the one first named. If
none does, the named URLs are believed as before, since the cluster may have been made anew. A folder of an earlier release gains the id when it is
next resumed.

**The test.** `a_host_that_has_gone_to_another_cluster_is_passed_over`, in `crates/cli/tests/end_to_end/busy_folders.rs`.

**The cost.** A key `known` in `run.json`, and up to 4 s more if no host answers at all.
