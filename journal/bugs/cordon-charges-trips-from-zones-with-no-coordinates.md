# A cordon charges trips that never cross it, if their centroid has no coordinates

**Who found it.** Independent testing of the clients and connectors.

**How it showed.** A cordon given by its corners, and nodes inside it whose coordinates are blank, as centroids' often are. 600 trips that stay inside pay 3,000. With coordinates they pay nothing.

**The cause, as it was.** `links_into` in `study/src/project/rules.rs` takes a node with no `position` to be outside, so every link from it enters the cordon.

**The fix.** A node with no coordinates lies on the side of its neighbours. If it has them on both sides, the project is refused.

**The test.** `a_node_with_no_coordinates_is_on_its_neighbours_side_of_a_cordon` in `crates/cli/tests/end_to_end/corridors.rs`.

**The cost.** None.
