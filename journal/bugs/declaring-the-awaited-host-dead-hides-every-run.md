# Declaring the awaited host dead hid every run

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A fourth host was listed and never came, and a run was submitted. Once that host was declared dead, as `runs` advised, every
earlier run got 404.

**The cause.** The choice of a generation knew nothing of declarations, so the interim went on. Only the unheard host had kept its list from passing
for complete.

**The fix.** For an interim, a host that is declared dead counts as one with an empty disk, so the cluster goes on. An interim never denies a run, nor
calls its list complete. Without that, the 404 lasted for the seconds until the change.

**The test.** `test_the_cluster_goes_on_once_its_awaited_host_is_declared_dead_to_a` in `testing/operations/test_generations.py`.

**The cost.** If neither the agent that is asked nor the coordinator is one of the old hosts, earlier runs get 503 until the declaration is given to
one.
