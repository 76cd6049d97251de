# An import did not end on a node with thousands of roads

**How it showed.** With 4,091 origins on two-way roads around one node, the import was still routing when it was stopped.

**Cause.** With many origins and few trips, routes are found by a contraction hierarchy, and contracting a node tries a short cut for
every turn through it: 16 million here.

**Fix.** A network with a node of over 10,000 turns is routed by trees.

**Test.** `a_node_with_very_many_turns_is_never_contracted`, in `crates/models/traffic/import/src/routing/mod.rs`.

**Tried against it.** MATSim plans without routes, on the same hub, were still being read after 40 s. They are now timed by trees too,
and take 2 s. The test covers that choice.
