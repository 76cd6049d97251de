# A large import gave no warning of gridlock

**How it showed.** A ring that locks up was warned of alone, and not beside a long and busy road.

**Cause.** A large trial runs a sample, which shows gridlock where there is none, so its warnings were dropped.

**Fix.** If the sample gives a warning, all the trips are run, and they decide both the warnings and `end`. In [the
trials](../import-speed.md#the-trial-run) a sample never forced fewer vehicles than the whole.

**Test.** `a_large_import_warns_of_gridlock_too`, in `crates/models/traffic/import/tests/import/checks.rs`.

**Cost.** A large region that is close to gridlock takes one sequential run longer to import.

**Tried against it.** Chicago Sketch was imported before and after the fix. With its own demand it got no warning, and the same `end`. With
three times as much it is now warned of, and takes 14 s where it took 3.
