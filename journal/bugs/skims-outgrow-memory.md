# A finished study died while it wrote its skims

**How it showed.** With 10,000 zones it needed 1.6 GB at the very end.

**Cause.** Every pair of a period was held at once, and so was the whole Parquet file.

**Fix.** A million cells are found at a time, and both files go to the disk row by row. That study now ends within 1 GiB. Time and
disk still grow with the square of the zones.

**Test.** `skims_are_not_held_all_at_once`, in `crates/cli/tests/end_to_end/skims.rs`.

**Tried against it.** By reading, nothing else that is held grows with the square of the zones; no larger study was run. Zones named `1`
and `01` got one number in the OMX file. Such zones are now numbered from 1 (`no_two_zones_share_a_number`).
