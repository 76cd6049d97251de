# Plans in another coordinate system were put on the network's edge

**How it showed.** Activities 3,775 km from any road were imported onto a few links, with no further word.

**Cause.** The nearest link was taken at any distance, and the plans' own system was not read.

**Fix.** Ends over 10 km from every road are counted as a guess, and if they are most of those that coordinates place, the check
`routes` refuses the plans. Two stated systems that differ are a guess otherwise. Coordinates are not converted.

**Test.** `plans_in_another_coordinate_system_are_refused_or_noted`, in `crates/models/traffic/import/tests/import/matsim.rs`.

**Cost.** Kelheim gains a guess, for 666 of its 3,396 ends.

**Tried against it.** Plans in degrees, on a map in metres that lies around its origin, were all near one road. The import gave no trips
and exit code 0. The check `routes` now refuses them (`plans_in_degrees_are_refused_on_a_map_that_lies_around_its_origin`). And a first
node at -9999 set the scale of a map in degrees, so that activities went to the wrong link
(`a_stray_node_does_not_warp_the_search_for_the_nearest_link`).
