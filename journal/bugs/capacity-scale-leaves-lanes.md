# `--capacity-scale` left ten times the lanes

**How it showed.** On a TNTP network in tenfold figures, one more lane saved 227 vehicle-hours for 1,000.

**Cause.** Lanes were worked out from the capacity before it was scaled.

**Fix.** They are worked out from the scaled capacity. The import's own figures, 1800 a lane for a missing capacity and the
capacity that means no limit, are no longer scaled.

**Test.** `capacities_in_another_unit_give_the_same_roads_once_they_are_scaled`, in
`crates/models/traffic/import/tests/import/tntp.rs`.

**Tried against it.** Scales of 0.1, 4 and 1/24 gave the lanes of the unscaled network. Nothing was found.
