# Leads about samples, last links and guesses

Four were bugs. Three are mended: [a cut that missed the trips which end on a link](cut-misses-trips-that-park.md),
[units](units-misread-in-silence.md), and [the warning of gridlock](large-import-hides-gridlock.md). [The bias of a
sample](sample-understates-a-benefit.md) is mended but for the smallest.

**The demand that `8b32145` deleted** was that half of the town's trips put as many vehicles on a new bridge as all of them, to within
10%. They then differed by 12%. That was noise: with two seeds the margin of that figure is over a third of it. They now differ by 3% (551
and 533), and by 2% after 80 iterations, so the demand is back in `test_a_project_is_judged_alike_from_a_sample_once_it_is_scaled_up`.

**Tried against it.** The three mended bugs were tried, as their files say. The Python test with the restored demand was run again, and passed.
