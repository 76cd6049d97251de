# Declaring the awaited host dead hid every run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A fourth host was listed and never came, and a run was submitted. Once that host was declared dead, as `runs` advised, every
earlier run got 404.

**The cause.** The choice of a generation knew nothing of declarations, so the interim went on. Only the unheard host had kept its list from passing
for complete.

**What failed.** `80e8a74b` counted a dead host as one with an empty disk, which mended the case. If an old host was declared dead, that began an empty cluster.
Narrowed against that, it still took over two strangers' disks that are meant to wait for `adopt`, which a kept test caught. So it was undone.

**No recorded fact tells the two apart.** That test's strangers began with empty disks as a cluster of the hosts A and B, and never met the cluster of A, B and C
into which they are put. So all that they have done is what A and B would have done before they listed a new host C. Only C's disk differs, and C is silent.

**The fix.** A declaration decides nothing about the disks. An interim denies no run that a disk has had, and calls no list complete. Its 503, and the advice of `runs`, name what does
decide: the host comes, or is left out of the list. The 503 also names `adopt`, for strangers' disks.

An adoption makes the interim a cluster of its own, but is noted only on the disks that held the runs. So each agent learns of it from the first hosts' folders. By
its own folder alone, a new machine would have stayed in doubt for good.

**The tests.** The two `test_no_run_is_denied_when_` in `testing/operations/test_generations.py`. Beside them, `test_an_adoption_ends_the_interims_doubt_even_on_machines_that_had_nothing_to_adopt` guards against too much doubt.

**The cost.** The earlier runs stay out of reach until the operator takes one of those steps. After an adoption, an agent
that restarts is in doubt again until it hears a first host that took part.

An operator who adopts the cluster's own runs [still makes two clusters](adopting-while-a-host-is-awaited-splits-the-cluster.md).
