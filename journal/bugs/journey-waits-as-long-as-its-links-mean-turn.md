# A journey waits as long as its link's mean turn

**Who found it.** The developers, who had listed it as a known issue.

**How it showed.** With signal plans, one modelled journey in twenty was out by 19%.

**The cause, as it was.** `link_stats` has one mean for all of a link's lane groups.

**The fix.** Where a link has several, the journey takes the waits of its own group, from the table `crossings` of the study's last loading.

**The test.** `a_journey_waits_for_its_own_turns_light` in `crates/cli/tests/end_to_end/validating.rs`.

**The cost.** That loading's tables are read if a journey passes such a signal. A study that lacks them keeps the mean, with a warning.
