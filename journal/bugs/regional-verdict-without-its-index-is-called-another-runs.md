# Without its index, the record of a verdict that used a region was called another's

**Found by** independent testing of studies' folders.

**How it showed.** `status`, `report` and `rank` said that an intact `ranking.json` described other runs.

**Cause.** With no checksum, a record's digest was set against that of all the chain's runs. But a region's iterations count in the digest in place of the runs that made them. And the record of any stopped work lacks the runs that ended after it was written.

**Fix.** The chain notes a digest before its command writes a record with it, and both the program and Python go by that. Release 0.7 noted none, so its verdicts in regions are held only to the study that they name.

**Test.** `work_is_read_without_its_index_and_anothers_figures_are_not`, in `crates/cli/tests/end_to_end/renewed_folders.rs`.

**Cost.** `chain-record.json` has a new key, `told`, which earlier releases pass over.
