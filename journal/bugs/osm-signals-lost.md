# Signals were lost at slanted crossings and on split ways

**How it showed.** Crossroads at 40 degrees had no signals, and nor had those whose ways are split between the stop line and the
junction.

**Cause.** Roads crossed only at over 45 degrees, and a stop line was looked for only in the last stretch.

**Fix.** Two approaches that converge at 10 degrees or more are two roads, while a bend in one is not. A stop line is looked for
back through the splits, within the same 30 m.

**Test.** `signals_are_kept_at_slanted_crossings_and_on_split_ways`, in `crates/models/traffic/import/tests/import/osm.rs`.

**Tried against it.** Crossings at 15 to 46 degrees, T and Y junctions, five arms, two splits and a split on the stop line kept their
signals. A way split a few metres *before* the stop line lost all four, since the signal was then nearer to the start of its stretch.
It is now measured along the whole road, and the test has that case.
