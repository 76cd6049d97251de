# Trucks kept nested forks from settling

**Who found it.** Independent testing of the fixes to forks.

**How it showed.** With 5% of trucks the gap was 2.11% after 60 iterations. It is now 0.28% after 4.

**The cause.** A fork's clocks advance by a vehicle's size. When it turned off at a later fork, they went back by one car's headway, so each such truck left time on them that nobody used.

**The fix.** `Message::Strayed` names the trip, and the clocks go back by its size.

**The test.** `drawn::true_gaps::so_has_one_with_trucks_at_nested_forks`.

**The cost.** Such studies have other digests.
