# Leads about samples, last links and guesses that led to no change

**A change of capacity misses trips that end on the link, in the synthetic city.** Those trips park beside their last link, in a plain
run as in a study, and [the rules of the road](../../docs/reference/traffic.md#the-rules-of-the-road) say so. A study's first loading must be the
plain run, whose digests are pinned. Charging them only in the project would make a widening cost time. Imported networks have no such rule.

**A sample of 10% finds 14% too little for one kind of benefit.** This is still so. It is the price of letting a link save up capacity,
and [the other rules that were tried](../samples.md) erred more over all projects. No further rule was tried. The comparison's interval covers
the true effect in that case, and `a_sample_finds_the_benefit_of_ending_a_queue_that_blocks_others` checks that it does.

**Units can be misread.** A unit that neither the user nor the files state is a guess that every result repeats. The exceptions that were
found are mended: [the unit of a map](map-measured-in-wrong-unit.md) and [degrees](degrees-taken-for-metres.md).

**A large import gives no warning of gridlock.** Its trial is a thin sample, whose forced releases say nothing of the whole. The import
gives no figure that rests on it, and the first real run warns.
