# A finished study died while it wrote its skims

**How it showed.** With 10,000 zones it needed 1.6 GB at the very end.

**Cause.** Every pair of a period was held at once, and so was the whole Parquet file.

**Fix.** A million cells are found at a time, and both files go to the disk row by row. That study now ends within 1 GiB. Time and
disk still grow with the square of the zones.

**Test.** `skims_are_not_held_all_at_once`, in `crates/cli/tests/end_to_end/skims.rs`.
