# The crowd's check saw no work on the machines that had joined

**Who found it.** The tests' stage `crowd`, in one run of three.

**How it showed.** No manifest that a client had read named a worker on a machine that had joined.

**The cause.** The check was wrong. Only a running run's manifest names its workers, and nearly all the runs end before anyone reads one. In four records, 5 to 13 sightings of a run on some machines were all that it had to go by, and most were of two endless runs on one machine each.
Nothing obliges such a run to leave the hosts, so the check passed when the faults happened to push one to a guest. We had suspected the spacing of copies, but with three hosts that asks for no distance, and a run on one machine is placed without it.

**The fix.** Once the faults are over, the load submits a run that is alone and sets no limit, which is owed every machine. The check demands a worker on a guest in that run's manifests, and no longer takes one from any other.

**The test.** The stage itself.

**The cost.** A few seconds more for the stage.
