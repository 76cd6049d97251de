# An import did not end on a node with thousands of roads

**How it showed.** With 4,091 origins on two-way roads around one node, the import was still routing when it was stopped.

**Cause.** With many origins and few trips, routes are found by a contraction hierarchy, and contracting a node tries a short cut for
every turn through it: 16 million here.

**Fix.** A network with a node of over 10,000 turns is routed by trees. The hierarchy that times MATSim's legs without a route is unchanged.

**Test.** `a_node_with_very_many_turns_is_never_contracted`, in `crates/models/traffic/import/src/routing/mod.rs`.
