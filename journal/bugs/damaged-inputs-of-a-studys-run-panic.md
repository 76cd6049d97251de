# A changed byte in a study's `final/scenario-files.bin` caused a panic, or was never mended

**Found by** independent testing of folders, which flipped bits in each of a study's files.

**How it showed.** `verify`, `report` and `resume DIR/final` panicked on a Parquet error. With a milder change, `verify DIR` said that `resume` mends the file, and `resume` exited with 0 and left it.

**Cause.** A single run's index has its scenario's fingerprint. That of a chain's run has none, since `--recompute` changes its scenario, and nothing held its files to their checksum before a model read them.

**Fix.** `Request::load_within_chain`, through which every command gets a run's scenario, refuses such files with 2. The chain's `resume` makes them again from the runs that it keeps, and writes them only if they have a checksum that the index lists. The damaged file is set aside.

**Test.** `crates/cli/tests/end_to_end/damaged_files.rs` flips drawn bits.

**Cost.** The file is read once more whenever the request is loaded. That was not timed. `status` and `follow` refuse the run until it is mended, as they do a single run.

**What is left.** A chain's run that has no checksums at all is not checked in this way.
