# A finished run could not be read on fewer machines than copies

**How it showed.** After a power cut two of three machines came back, with every piece of a run that had three copies. It stayed queued, and
gave no row.

**The cause.** Only a repair could prove that the run had finished, and a repair needs as many machines as copies.

**The fix.** A recovery that finds the last checkpoint whole records the finish even if it can begin no epoch. The pieces had all their
copies before that manifest was written, but the manifest may not have had, so the last GVT is named only if two disks have tidied every other manifest away, which they do once it is published.
A first version took any two disks with the manifest for proof, and 3 seeds in 30,000 refuted that.

**The tests.** `a_finished_run_is_read_after_a_power_cut_from_fewer_machines_than_it_has_copies` in `crates/cli/tests/cluster/disks.rs`, and
one in `testing/simulator/tests/sim/blackouts.rs`. The checker allowed no finished run without a GVT. It now allows just this case, and ends
no seed until the GVT is named.

**The cost.** On a lone survivor a finished run has a null `published_gvt` until a second machine is back.

**Tried against it.** With real processes and one survivor of three, `resume --dead`, `status`, `runs`, `follow`, `verify` and Python all
coped with the null GVT, and the GVT was named when the others returned. The folder's summary has the null too.
Against the proof by tidied disks, sixty simulated plans slowed, hung or filled a disk as a checkpoint was saved, lost the record, and left fewer
machines than copies. Four had a finish found on too few machines. None named a GVT that lacked its copies.
