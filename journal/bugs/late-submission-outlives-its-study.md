# A killed command's late submission outlived its study

**Who found it.** The project's own test, on overloaded cores.

**How it showed.** A finished ranking left one run on its cluster.

**The cause.** By reading of the agents' logs: the next command looked for the run just before the coordinator recorded it, and then forgot its id.

**The fix.** Such an id is looked for again when the chain ends.

**The test.** `a_ranking_goes_side_by_side_and_leaves_no_run_behind`, in `crates/cli/tests/cluster/planning.rs`, which meets this only by chance.

**The cost.** One request for each such run.
