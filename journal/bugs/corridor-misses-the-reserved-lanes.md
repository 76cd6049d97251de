# A corridor leaves out a road's reserved lanes, so a closure costs half of what it does

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A GMNS road with a lane for car pools, buses or trucks, and a project that names it by `street` and `ends`. The closure costs 100 hours by its street, and 200 by its id. The list of changes names `main` as closed in both.

**The cause, as it was.** The import calls the reserved link's street `Bay Freeway (reserved for hov2)` (`LinkDay::links`). `Street::links_called` in `study/src/project/corridor.rs` wants the exact name, and `way` looks for a road's parts only among those links.

**The fix.** A street has every link with the id and the ends of one that bears its name.

**The test.** `a_corridor_has_the_reserved_lanes_of_its_roads` in `crates/cli/tests/end_to_end/corridors.rs`.

**The cost.** None.
