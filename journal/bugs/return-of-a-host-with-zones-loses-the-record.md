# With zones, the return of a host cost the record

**Who found it.** The supervisors' simulation.

**How it showed.** A host was declared dead while another was off. When that one returned, etcd was replaced, and running runs named no GVT until they ended.

**The cause.** Only a new etcd could have other voters.

**The fix.** They are [changed in place](../handover.md).

**The test.** `with_zones_the_record_outlasts_the_return_of_a_host_that_missed_a_declaration` in `crates/cluster/register/tests/simulated`.

**The cost.** See that entry.
