# An incident with links took any radius

**How it showed.** With `links`, even `radius = nan` was accepted and ignored.

**Cause.** Looking for the key marked it as known, and it was never read.

**Fix.** An incident with both is refused.

**Test.** `an_incident_has_links_or_a_circle_and_never_both`, in `crates/models/traffic/import/tests/import/scenarios.rs`.

**Tried against it.** `links` with only `x`, an empty `links` beside a circle, and a circle whose radius is `nan` were all refused.
Nothing was found.
