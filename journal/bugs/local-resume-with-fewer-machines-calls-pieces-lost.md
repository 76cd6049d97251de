# Fewer machines made a local run call its pieces lost

`resume --machines 2` after 6 started agents for only two data folders, and said that no copy was left of what the others held.

Every data folder now gets its agent, and a smaller `--machines` limits only those that run the workers. The test is
`a_local_run_is_resumed_on_fewer_machines`. The cost is the idle agents.

**Tried against it.** A killed run of six machines was resumed with `--workers 2` alone, and on two machines with one data folder
deleted. A killed study of four was resumed on two. All finished.
