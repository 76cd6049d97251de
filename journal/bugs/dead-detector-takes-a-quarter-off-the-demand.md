# One detector that read 0 took a quarter off the demand

**Found by** independent testing of studies and verdicts.

**How it showed.** With `C6-D6` at 0, the example town was calibrated to 3,063 trips, for 4,201 with sound counts.

**Cause.** A count's variance came from its own value, so a 0 was trusted most. The best round was chosen by a plain GEH, which favours the one that is bent to the bad count.

**Fix.** The variance comes from the larger of count and model. Rounds are compared with each count weighted by the say that the fit left it. The town now gets 4,189 trips, for 4,171 with sound counts. [The design](../recovering-a-demand.md) has the reasons.

**Test.** `counted_periods_come_back_despite_clones_and_a_bad_detector` in `end_to_end/recovering.rs`, and `a_dead_detector_in_the_town_is_as_good_as_none` beside it.

**Cost.** A true count far below the model pulls less in the first round. Of over 1,000 counts, only that many can lose their say; the pull of the others is bounded.
