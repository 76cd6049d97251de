# Stating a bay's lane cut the through lanes to one

**Found by.** Independent testing of the importers.

**How it showed.** `lanes = 1` on a left turn made a signal cost 390 hours for 5.

**Cause.** Any stated number of lanes ranked above none, so the bay became the main group.

**Fix.** Defaults go by green first. The main group is chosen from the lanes that result.

**Test.** `stating_the_lanes_that_a_movement_has_anyway_changes_no_row`, in `crates/models/traffic/model/tests/traffic/stop_lines.rs`.

**Cost.** Edition 5.
