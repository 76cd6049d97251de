# Plans in another coordinate system were put on the network's edge

**How it showed.** Activities 3,775 km from any road were imported onto a few links, with no further word.

**Cause.** The nearest link was taken at any distance, and the plans' own system was not read.

**Fix.** Ends over 10 km from every road are counted as a guess, and if they are most of those that coordinates place, the check
`routes` refuses the plans. Two stated systems that differ are a guess otherwise. Coordinates are not converted.

**Test.** `plans_in_another_coordinate_system_are_refused_or_noted`, in `crates/models/traffic/import/tests/import/matsim.rs`.

**Cost.** Kelheim gains a guess, for 666 of its 3,396 ends.

**Tried against it.** The fix was read for cases that it misses, and none was found. No variant was run.
