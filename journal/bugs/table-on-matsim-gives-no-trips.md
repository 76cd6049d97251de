# A table on a MATSim network gave no trips

**How it showed.** `--demand od.csv` imported 0 trips, with exit code 0.

**Cause.** The file was read as XML, in which text outside any element is ignored.

**Fix.** A file that is not XML, or a `demand.toml` beside the network, is read as tables whose zones are nodes. XML that holds no
plans is refused.

**Test.** `a_table_may_stand_in_for_plans`, in `crates/models/traffic/import/tests/import/matsim.rs`.

**Tried against it.** A `.txt` with semicolons, and `OD.CSV` given as `--plans` with `--sample`, were read as tables, and a
configuration's sample was not applied to a table. Nothing was found.
