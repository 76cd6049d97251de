# Idle clients stopped other runs

Connections that had shown the token once had no limit and no deadline. They used up an agent's open files, its disk then refused writes, and another run stopped.

They now get at most a quarter of the files, and a number that follows `--memory`. A newcomer is never refused, since a client that leaks connections could then keep
everyone out. It takes the place of the idlest. An idle connection is also closed after two minutes.

The tests are `idle_connections_give_way_to_new_ones` and those in `crates/cluster/node/src/http/budget/tests.rs`. With more streams than places, 4,096 by default, readers are cut and must ask again.

**Tried against it.** 900 waiting streams were opened at a coordinator that could open 1,024 files. It kept 324 files, the run went on, and a cancel that another agent passed on got through.
