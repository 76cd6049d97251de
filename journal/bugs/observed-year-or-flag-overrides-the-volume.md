# Observed year or flag overrides the volume

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** A year or a flag under `observed` was read as the count, in place of `volume`.

**The cause.** The column was chosen by its heading alone.

**The fix.** Flags and dates give way to the volume. Figures that may all be years are refused, with the doubt named.

**The test.** `a_remark_or_a_further_column_changes_no_count`, in `crates/cli/tests/end_to_end/counts.rs`.

**The cost.** True counts beside a volume that all lie from 1980 to 2060 must be headed `count`.
