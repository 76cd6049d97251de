# A sample understates the benefit of ending a queue that blocks others (partly open)

**How it showed.** Widening a bottleneck whose queue blocks a junction saves 658 vehicle-hours on all the trips, and saved 566 on a tenth. The
comparison warned, and its interval covered the 658.

**Cause.** Lest chance make queues, [a sample's link](../samples.md) saves up two headways and has some places to spare. A real queue got
both too, so it was shorter and blocked the junction later. With neither, the tenth finds 649, but Kelheim's gap stays at 15%.

**Fix.** Chance fills a link for a moment, and a real queue keeps it full. So after four refusals a link gives back a place at each further one,
until it is half empty again: its spare ones, and two for the saved headways. Doing so only on long links mended this case, and no shorter one. A first form also took places
that a link needs to flow at capacity, which `a_sample_of_a_table_meets_the_delay_of_the_whole` caught.

| the bottleneck | all the trips | 25%, before and after | 10% | 5% |
|---|---|---|---|---|
| 300 m | 841 | 808, 830 | 762, 783 | 700, 720 |
| 1 km | 787 | 749, 777 | 705, 752 | 646, 698 |
| 2 km | 718 | 677, 708 | 628, 681 | 553, 624 |
| 3 km | 658 | 614, 644 | 566, 613 | 505, 558 |
| 5 km | 567 | 533, 553 | 493, 520 | 442, 454 |

**Test.** `a_sample_finds_the_benefit_of_ending_a_queue_that_blocks_others`, in `crates/cli/tests/end_to_end/verdicts.rs`, has its 8% back.

**Cost.** Runs of samples in which a link stays full have other digests, so `verify` finds that such a run of an earlier build differs. Their studies can take longer. On
four networks at 10% and 2%, six studies took 1 to 9 more iterations, and Lima at 2% still does not converge. Eastern Massachusetts at 2% now ends at a gap of 1.2%,
where it converged. Their hours moved by 0.5% at most. Kelheim's study has the digest that it had. Berlin at 10%, which never converged, has a gap of 2.5% after 59 iterations, where it had 1.7% after 60, and 1% more hours.

**A second fix.** The saved headways still let a real queue out early, and a short link had no places to give back. Now a real queue repays them. After four vehicles that waited a
headway or more, each further one adds half a headway to the next one's, up to those two and a half more. That half is for a vehicle that leaves at once, where those that it stands for
would leave one by one. The link has it all back when the queue is gone. It gives places back only after that: both at once held a vehicle long enough to be forced, which
`a_queue_that_moves_is_not_taken_for_gridlock` caught. These are the errors in the hours of delay, over four seeds, before and after.

| the bottleneck, and the trips for it | all the trips | 10% | 5% | 2% |
|---|---|---|---|---|
| 3 km, 1,500 for 900 | 659 | −7%, −1% | −15%, −4% | −45%, −28% |
| 300 m, the same | 842 | −7%, 0% | −14%, −2% | −42%, −25% |
| 600 m, 1,500 for 1,200 | 301 | −11%, 0% | −27%, −5% | −71%, −56% |
| 1 km, 900 for 600 | 410 | −11%, −2% | −27%, −10% | −69%, −65% |
| 1.5 km, 1,100 for 900 | 152 | −23%, −5% | −46%, −20% | −78%, −75% |

The same test now demands 8% of a twentieth too, and `so_it_does_behind_a_short_bottleneck` does so behind 600 m.

**Its cost.** Samples have other digests once more, though [earlier runs are still verified](earlier-sample-ends-with-other-traffic.md), and 16 more bytes for each link. Their gaps level off higher. Of twelve studies of six networks at 10% and 2%, two that converged
no longer do: Winnipeg at 10% ends at 1.2%, and Barcelona at 2% at 1.7%. Hours moved by −0.4% to 2.8%, which is closer to the whole's in six and further in six. The worst is Lima at 2%, now 4% over where it was 2%.
Kelheim converges in the same 18 iterations, with 33,818 hours for 33,817.

**What is left.** At 2%, those queues hold 4 to 12 simulated vehicles at their longest, which chance brings about too. Repaying after two long waits, and counting those of half a headway, in an earlier form took the first row from
−29% only to −24%. Repaying later, or only for vehicles with a long delay in all, did not bring the gaps back down. So [verdicts](../verdicts.md) are now reached on all the trips.

**Tried against it.** Against the first fix only. The figures 658, 613 and 558 came out again. On three fresh junctions a tenth found 8%, 5% and 21% too little, where `79c8876` found 17%, 10% and 37%. The last has a
bottleneck of 600 m. Each interval covered the whole's figure.

`79c8876` and `bd93a2d` each made a study of a sample whose queue blocks a junction. This build reported on both, resumed them and compared them with projects, and a project that changes nothing saved exactly
nothing. Eight such studies that were interrupted or killed, on workers and sequentially, were resumed to a `final` that passed `verify`. So were ten interrupted comparisons, to their ends. In one of those,
a project that changes nothing saved 1.7 ± 38. The earlier `final` fails `verify`, as said above, and cannot be mended:
`resume` stops with 3, and the earlier build then mends it. A study that was stopped just before `final` [ended with other traffic](earlier-sample-ends-with-other-traffic.md).

**Tried against the second fix.** With eight other seeds, the table's errors at 10% and 5% came out again to within about a point. Kelheim converges in 18 iterations at 0.89%. A tenth of DTALite's Chicago gives the same digests on three workers as sequentially.
Its study ends 5.5% under the whole's hours, where `bd93a2d` ended 16% under, and converges under neither. Samples of Berlin-Center, Anaheim and Eastern Massachusetts still converge, but others no longer did, until [their studies were made to settle](sample-levels-off-over-the-goal.md).
