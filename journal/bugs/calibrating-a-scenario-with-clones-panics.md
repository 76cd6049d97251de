# `calibrate` panicked on `network.clones`

**Found by** independent testing of studies and verdicts.

**How it showed.** It exited with 101, on an index out of bounds.

**Cause.** `ImportedTrips` listed the file's trips, and the study drove their clones too.

**Fix.** It lists the trips that the scenario drives. The calibrated file has the clones as trips of their own, and `network.clones` is 1. Keeping the key would have cloned other trips after each renumbering.

**Test.** `counted_periods_come_back_despite_clones_and_a_bad_detector` in `end_to_end/recovering.rs`.

**Cost.** The calibrated `network.bin` is larger by the clones.
