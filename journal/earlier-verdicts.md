# What earlier methods gave in the tests of studies and verdicts

[The evidence](../docs/evidence/verdicts.md) has the present figures. These stood there until `5bfc0b4b`, which also has each project's row in `benchmarks/verdicts/results`.

## Forks

    benchmarks/verdicts/forks.py --first 60001

This draws 300 forks with short, narrow ways, and shuts one way for a while in a quarter of them. A separate calculation lets each driver in turn take the faster way.
**Every study was within 0.5% of its hours,** and 299 converged, in 3.0 iterations on average. None of these forks had a part in [the design](choice-at-forks.md).

    benchmarks/verdicts/near_ties.py --first 7001

These 200 forks are hard: the way round crosses a junction, and is within a minute of the full link's time. All were within 0.1%.
171 converged. The others claimed no figure. None had a part in [the design](sight-through-junctions.md).

    benchmarks/verdicts/tangles.py --first 3001

Tangles have two origins, forks in a row and narrow merges, and no known answer. Their **true gap** comes from driving the day again with one driver on each other route.
Its median over 60 was 0.31%. **Only 41 converged,** with true gaps of up to 2.2%. The others reached 19%, and said that they had not converged.

[settling.md](../docs/evidence/settling.md) has how such studies end now that they wait for level hours. These three were measured before that, and before forks [counted all who are ahead](counted-ways.md), which more than halves the mean true gap of tangles. With that, the first 100 forks and 40 near ties are within the same bounds.

## Projects with a closed form

    benchmarks/verdicts/closed_form.py --first 9001

This draws 40 projects of eight kinds, and compares them with default options. **The interval held the effect on paper in 39, and all 38 effects of over 2% of the hours were called.**
The median error of those was 0.09%, and the largest 0.85%. The miss was a closure, 0.5 vehicle-hours from a figure that leaves out queues by chance.


## Convergence

`assign`, one run each. Eastern Massachusetts is imported with `--length-unit km --time-unit hours`, Winnipeg and Barcelona with `--length-unit km --time-unit minutes --capacity-scale 1`, and each with `--demand-scale` where the table says so. Only Anaheim, Chicago Sketch and Sioux Falls have been run since forks [count all who are ahead](counted-ways.md).

| iterations to a gap of 1%, without waiting for [level hours](../docs/evidence/settling.md) | `211d5a8e` | `ca1633c` |
|---|---|---|
| Anaheim | 5 | 19 |
| Winnipeg | 7 | 32 |
| Chicago Sketch | 23 | 33 |
| Barcelona | 5 | 28 |
| Eastern Massachusetts | 8 | 14 |
| Lima, 3 times its demand | 5 | 19 |
| Sioux Falls, 0.5 times | 11 | 18 |
| Chicago Regional, `--period 07:00-09:00` | 51 | Not in 60 |

Chicago Sketch **misses** its target of 21.

## Regions

`benchmarks/verdicts/regions.py` forces regions on drawn projects, and sets each against a long comparison of the whole network under four other seeds. The networks are congested cities of about 23,000 trips whose links fill.
The projects take five kinds in turn: a lane added, and a road closed, halved in capacity, slowed or bypassed. Neither the cities nor the projects had a part in the design.

```sh
for city in 51 52 53 63; do benchmarks/verdicts/town.py $city city-$city 16; done
for city in 51 52 53; do echo "city-$city gmns city-$city --period 07:00-07:30 --demand-scale 0.65"; done > three.txt
echo "city-63 gmns city-63 --period 07:00-07:30 --demand-scale 0.75" > one.txt
benchmarks/verdicts/regions.py three.txt --work three --draw 5 --long 60 --budget 0
benchmarks/verdicts/regions.py one.txt --work one --draw 6 --length 4
```

The studies and the long comparisons, of 60 and 80 iterations, were made with `211d5a8e`. The regions began at one minute, and had so small a budget that 19 of the 20 stayed regions.

| | found | aim |
|---|---|---|
| The interval held the long answer | 18 of 20 | Nine in ten |
| Median error, in the 9 whose answer is over three times its own margin | 9.5%, and 29% at most | Under 10% |
| Median half-width in those | **42%, a miss** | Under 25% |
| No verdict, since a bottleneck beyond the region was over the budget | 10 of 20 | |

The two that were not held have effects of under one vehicle-hour, and lie well inside the long answer's own margin. The intervals are wide because the reach was still moving the answer when the budget ended.
The default budget, which would double it, has not been measured in this way. Nor has a region of the default 16 minutes, in a network large enough for one.

The end-to-end tests `drawn::regions` hold ten small networks with a far bottleneck to within 5% of the whole network's answer.

## Regions with a formula for their guard

These are of `5bfc0b4b`.

`benchmarks/verdicts/regions.py` forces regions on drawn projects. It sets each against a long comparison of the whole network, which has 60 iterations under four other seeds.
The networks are three congested cities of 21,000 to 23,000 trips, in which full links block junctions. The projects take five kinds in turn: a lane added, and a road closed, halved in capacity, slowed or bypassed.

```sh
for city in 71 72 73; do
    benchmarks/verdicts/town.py $city city-$city 15
    echo "city-$city gmns city-$city --period 07:00-07:30 --demand-scale 0.7"
done > three.txt
benchmarks/verdicts/regions.py three.txt --work three --projects 10 --draw 7 --length 2 --long 60
```

This was run once, on terms that were fixed beforehand, and took 1.5 core-hours. The reach began at one minute, and the budget was 300, which keeps a region from giving way to the whole network.
All 30 ended in regions of one or two minutes, with 9% to 58% of the trips. [Every figure is kept](../benchmarks/verdicts/results/regions.csv).

| | found | aim |
|---|---|---|
| The interval held the long answer | **27 of 30, a miss** | 28 of 30 |
| Median error, in the 7 whose answer is over three times its own margin | 4.0%, and 6.6% at most | Under 10% |
| Median half-width in those | 24.7% | Under 25% |
| `saves` or `costs`, against a long answer of the other sign | 0 of 16 | |
| No verdict, since a bottleneck beyond the region was over the budget | 8 of 30 | |

These are the three that were not held, in vehicle-hours saved. Each interval lies wholly within the long answer's own margin, so the test cannot tell which of the two is out.

| project | the region's interval | the long answer |
|---|---|---|
| `8-slow` in city 71 | −2.49 to −2.20 | −1.84 ± 3.19 |
| `9-bypass` in city 71 | −0.07 to 0.92 | 1.27 ± 2.70 |
| `8-slow` in city 73 | −4.74 to −2.42 | −4.82 ± 3.56 |

The eight with no verdict are `0-widen`, `1-close`, `5-widen` and `6-close` in city 71, and `1-close`, `4-bypass`, `5-widen` and `7-narrow` in city 72. All their intervals held the long answer, so the test for far bottlenecks errs on the side of caution.

These regions are a far larger share of their networks than one of 16 minutes is of a large city. [performance.md](../docs/evidence/performance.md#a-ranking-on-that-city) has the verdicts on the main job's city.
The end-to-end tests `drawn::regions` hold ten small networks with a far bottleneck to within 5% of the whole network's answer.
