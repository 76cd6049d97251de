# Cars got the green of a bus phase

**Found by.** Independent testing of the importers.

**How it showed.** One bus in the demand took the mean trip from 790 s to 190.

**Cause.** Greens belonged to pairs of links, and had no classes.

**Fix.** Each class has the greens of the rows that admit it, in the queues and in the router.

**Test.** `a_phase_for_buses_is_not_for_cars`, in `crates/models/traffic/import/tests/import/gmns_signals.rs`.

**Cost.** Edition 5, and version 10 of `network.bin`. Earlier imports must be made again.
