# A study did not find the way round two short bottlenecks side by side

**How it showed.** Two short, narrow links leave one fork, beside an empty detour that is faster than either when full. With two links of 100 m, the study had
322 vehicle-hours after 60 iterations, where going round takes 122. Other such forks ended at up to 12 times the right figure.

The first reproducer was itself wrong. Its second way was two links of 50 m, of which only the first fills, so it never takes over 49 s, against the detour's 78. Drivers who each knew the
faster way would stay, and take 843 hours, and not 122. The study had 933 there, and now has 906.

**Cause.** [`spillback.rs`](study-converges-behind-a-short-bottleneck.md) took only the links of a driver's own route for full, so the way round that it
found was the other bottleneck. And the usual rule, which also led there, went first.

**Fix.** The driver at the head finds every link full whose delay is half of a full link's. A way round with such a link frees nobody, and one without goes before the usual rule.
The study ends at 120.

**Test.** `drivers_learn_to_go_round_two_full_links_side_by_side`, in `crates/cli/tests/end_to_end/closures.rs`.
`they_stay_if_one_of_the_two_is_faster_than_the_detour_even_then` keeps the first reproducer's roads.

**Cost.** [That of the other fix](study-converges-beside-a-congested-detour.md).

**What was left.** Of 80 fresh forks with two or three bottlenecks, 12 end over a quarter too high, and at 2.1 times at most. Before, 28 did, at up to 5 times. None says that it converged.
A bottleneck that is starved by its neighbour's queue looks free, so drivers swing between them, and the step shrinks. Looking first for a way that is faster even if all
its links are full did no better, and took drivers off a link that really was the fastest. A least step of 0.08 made 11 of 40 forks end high, where 4 had.
[Most of that was mended later](study-converges-beside-a-third-way.md), and [the rest is open](study-converges-before-full-ways.md).

**Tried against it.** Only those forks, and 40 on which the rule was chosen.

**Tried against it again.** A separate calculation gives 842 hours for the first reproducer's roads, 121 for two links of 100 m, and 131 for the case that still fails.
[Fresh forks](study-converges-beside-a-congested-detour.md) were mostly better, but [three with an incident converged too high](study-converges-beside-a-third-way.md).
