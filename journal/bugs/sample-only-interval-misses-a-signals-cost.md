# The interval of `--sample-only` missed the cost of a signal

**Found by** independent testing of studies and verdicts.

**How it showed.** Signals at 94% of capacity cost 156 hours, and a 10% sample gave 94 (77 to 112). Just over capacity, 2% gave 171 (96 to 245) for 1,174.

**Cause.** A sample's vehicles leave together once a red ends, so each waits only as a lone one would. Saved-up capacity also lets out a small overflow. The margin was fitted to networks without signals.

**Fix.** `sampled_signals.rs` works out both delays from the volumes at every signal, with no fitted constant. The difference between the cases is added to the sample's margin.

**Test.** `an_estimate_on_a_sample_covers_the_cost_of_busy_signals` in `end_to_end/verdicts.rs`, at three loads and two shares.

**Cost.** One more loading of each case, for a sample with signals. The estimate itself is still low, as are a sample's own runs and skims at busy signals. Mending those needs a running estimate of the flow at each stop line, in the queues and in the router.
