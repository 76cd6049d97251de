# Some units were still misread in silence

**How it showed.** Metres that the files called feet were believed on a map in UTM. So was any wrong unit on a map in Web Mercator, on one
in UTM that fits no unit, or on a real one with under eight links. `config.csv` overruled the settings' units, capacities that double with
the lanes were read as one lane's, MATSim's `effectivecellsize` was dropped, and a `directed` of `f` or `no` meant one way, all without a
word.

**Cause.** Evidence that was too weak to overrule the files was thrown away.

**Fix.** A map in UTM is known to be in metres, and corrects the unit. The weaker evidence becomes a guess, or is listed as not used.
`directed` is read in its usual spellings, and any other is refused. A unit that the files state wrongly, with nothing in them to
contradict it, cannot be found out.

**Test.** `a_stated_unit_that_a_real_map_contradicts_is_not_believed_in_silence`, `a_link_runs_both_ways_however_its_file_says_no`,
`guesses_reach_the_results` and `what_is_given_and_not_used_reaches_the_results`, in `crates/models/traffic/import/tests/import`.

**Cost.** Some sound files get one more guess.

**Tried against it.** Nine small maps in UTM and Web Mercator, with lengths in four units, and thirteen values of `directed` were imported
before and after the fix. Two things had become worse. A `directed` of `None`, `N/A` or `<NA>` was refused, and is blank again. Feet were
overruled on a map in feet that names a UTM zone, so a zone is now taken to be in metres only if its numbers could be. The tests are
`directed_may_be_left_blank_in_the_usual_ways` and `feet_are_believed_on_a_map_in_utm_whose_numbers_are_too_large_for_metres`.
