# An earlier build's killed command was resumed with a table that its run lacked

**How it showed.** A run of `bd93a2d` with an incident and `output.delays` finished on a cluster after its command was killed. This build's `resume` copied the parts, made up an empty `incident_waits`, and stopped with 3 for a wrong digest, every time. A killed sequential run with early trips could not be resumed either.

**The cause.** The tables were chosen from the folder's summary, and such a folder has none. The sequential engine tried only rules with the same tables.

**The fix.** The tables are chosen again from the summary that the run ends with. The sequential engine tries all rules that have the tables which the folder has.

**The test.** `an_earlier_builds_killed_command_is_given_no_table_that_its_run_lacks` and `an_earlier_builds_killed_sequential_run_is_resumed_though_it_lacks_a_table`, in `crates/cli/tests/end_to_end/editions.rs`.

**The cost.** None.

**Tried against it.** Commands of `bd93a2d`, `79c8876` and `04323e0` were killed in a city and in a sampled town with early trips, each with an incident and `output.delays`, sequentially and on local workers. All were resumed and verified, with a gap and without.
