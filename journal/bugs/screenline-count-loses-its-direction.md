# Screenline count loses its direction

**Who found it.** Independent testing of studies and verdicts.

**How it showed.** `calibrate` cut a right demand from 4,000 trips to 2,012.

**The cause.** Only rows that named a link had their direction read.

**The fix.** `Sites::across` picks links by their rows' directions or their bearings, and refuses if neither tells.

**The test.** `a_count_is_set_against_its_own_direction`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** None is known.
