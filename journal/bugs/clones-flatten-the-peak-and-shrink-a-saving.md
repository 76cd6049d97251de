# Clones flattened the peak

**Found by** independent testing of studies and verdicts.

**How it showed.** A widening saved 84.3 hours on the whole table, and 58.5 (56.2 to 60.8) on clones of a 10% sample.

**Cause.** Each trip's clones were spread over 30 minutes, which is a moving average of the profile.

**Fix.** From edition 5, a busy pair's clones reach only as far as its neighbouring trips, and all clones are then moved in order onto the imported profile. The verdict is 85.3 (84.3 to 86.3). [The design](../recovering-a-demand.md) has the reasons.

**Test.** `clones_have_the_peaks_of_the_whole_demand_and_of_its_busy_pairs` in the import's `recovering.rs`, which also shows the error under edition 4.

**Cost.** A process that lists departures draws all the clones once more, to count them by the second.
