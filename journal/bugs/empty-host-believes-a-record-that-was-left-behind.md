# A host with an empty disk believed a record that was left behind

**Found by** a review of the code.

**How it showed.** On a return to an operator's etcd, such a host that started first gave 404 for a finished run.

**The cause.** Only a disk could raise the doubt.

**The fix.** Until most of the first hosts agree on its generation, an agent with no history neither answers from a record nor takes it, unless a living coordinator answers for it.

**The test.** `test_a_host_with_an_empty_disk_that_starts_first_does_not_believe_a_record_that_was_left_behind` in `testing/operations/test_hosts.py`.

**The cost.** A minority of hosts whose disks are all empty gives 503 for 20 s.

**What is left.** After that it believes the record. It sees just the same if the other hosts have died, and must then stop their runs at the GVT that the
record has. A doubt with no end failed `a_command_that_never_saw_the_lost_manifest_reports_no_earlier_gvt`.
