# One table by nodes made the other tables' zones mean nodes

**How it showed.** Beside a table headed `o_node_id`, zone 1 of another table was read as node 1.

**Cause.** All tables shared one set of names, and one flag that said they were nodes.

**Fix.** Names under a heading of nodes are kept apart from zones, column by column, for networks of every format. If a node and a
zone share an id, the skims call the node `node 1`.

**Test.** `each_column_names_what_its_heading_says`, in `crates/models/traffic/import/tests/import/zones.rs`.

**Tried against it.** On an extract with a `zone.csv`, a table by zones, one by nodes and one from nodes to zones, all with the same
ids, gave trips of the right lengths, and a study wrote skims with `node 1` apart from zone 1. Nothing was found.
