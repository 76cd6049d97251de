# A large GMNS network with no lengths was read in quadratic time

**How it showed.** A grid of 490,000 nodes was still being read after 280 s. One of 90,000, in degrees and with no lengths, took 40 s.

**Cause.** For every link without a length, the import asked whether the coordinates are degrees, and that looks at every node.

**Fix.** It asks once. The grid of 90,000 now takes 6 s.

**Test.** `many_links_are_measured_in_degrees_in_good_time`, in `crates/models/traffic/import/tests/import/coordinates.rs`.

**Tried against it.** Every other place that asks whether the coordinates are degrees was read. Each asks once for a network, or once for
an incident. Nothing was found, and no other large network was run.
