# A machine that missed two changes of etcd was refused

**Who found it.** Independent testing of [the fix that ties a cluster to its etcd](record-left-in-the-old-etcd-is-believed.md).

**How it showed.** While a host was off, an address was added to `--etcd`, and later that etcd was replaced at its addresses. Each is allowed. The host came back with the same line as the others, and exited with 2.

**The cause.** Its disk showed that both the etcd and the addresses had changed, which is just what a move looks like.

**The invariant.** A machine goes on to another etcd only by steps that some machine of the cluster has checked one at a time.

**The fix.** An agent's greeting has its *trail*: the etcds and addresses that its disk has noted. A machine takes the new etcd if that has the cluster's record, and another machine's trail leads there from its own last etcd.
Until then it counts as down. It exits only if the record is another cluster's, or if there was none and no trail has come in 10 s. With the cluster's own record there it waits for good, since the others may be slow to boot.

| option | why not |
|---|---|
| Take any etcd that has this cluster's record | A machine with an empty disk makes one wherever it is pointed, so the whole cluster could move and leave its old record behind |
| Take it if the old addresses are among the new | That mends only the case that was found, and not an address that was removed or changed |
| Keep the trail in the record | A new format, for something that the coordinator knows nothing of |

**The tests.** In `testing/operations/test_etcd.py`, `test_a_machine_that_missed_two_changes_of_etcd_follows_the_others_however_late_they_boot` makes the changes in both orders, and boots the late machine first.
`test_a_record_that_an_empty_disk_has_begun_in_another_etcd_draws_no_machine_there` holds the other side.

**The cost.** A wrong `--etcd` ends the agent after 10 s and not at once, or only keeps it down if the cluster has a record there. A greeting grows by up to 19 bytes for each change, and has the last 24.
A machine that is left with nobody who went through the changes still needs its marks removed.
