# An idle lane group kept places of a full link

**Found by.** Independent testing, as a lead.

**How it showed.** By reading: a link with several lane groups held fewer vehicles than its places.

**Cause.** Each group gathered freed places for a batch of its own, and an idle one never sent them.

**Fix.** A link sends each place at once while it has several groups.

**Test.** `an_idle_lane_group_keeps_none_of_its_links_places`, in `crates/models/traffic/model/tests/traffic/stop_lines.rs`.

**Cost.** Edition 5, and a credit for every vehicle at such a signal.
