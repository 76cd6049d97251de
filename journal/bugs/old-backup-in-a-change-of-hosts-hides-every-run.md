# An old backup in a change of hosts hides every run

**Found by** independent testing of the operator's tools, from a lead that had been seen once.

**How it showed.** A cluster grew from two hosts to three under `9ef12375`, and was upgraded. One host was then restored from a backup older than the growth, and another replaced. A new, empty cluster began, and every run got 404.

**The cause.** That release changed a cluster's id with its hosts. So the cluster and its old self had one disk each, and neither had most.

**The fix.** Where the hosts have no cluster yet, a disk with a cluster's former id backs that cluster, unless most hosts have the former id.

**What is left.** By reading, an offshoot and its parent still split their disks' votes, since both may be going on. `adopt` then takes in the runs.

**The test** is `a_disk_from_before_an_earlier_releases_change_of_hosts_backs_the_heir_unless_most_are_such`.

**The cost.** None.
