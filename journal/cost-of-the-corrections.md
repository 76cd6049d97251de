# What the corrections since `9ef12375` cost

Release builds of `9ef12375` and `d0edb384` ran in turn, three times each after a warm-up, on 32 idle virtual cores. These are seconds.

| command | before | after |
|---|---|---|
| The main job, with `--no-report` | 21.14, 20.68, 20.03 | 21.27, 20.74, 21.08 |
| `assign` of the example town | 0.70, 0.71, 0.93 | 1.05, 1.04, 0.94 |
| `compare` of its bridge | 4.45, 4.98, 5.07 | 6.40, 6.33, 6.75 |

The main job's median is within its old range, and every run had the pinned digests. The town's study takes half as long again, and its comparison 28% longer.
Nobody looked for the cause; further syncs and the report's replay are likely. The bridge saves 55.4 to 57.3 hours in both.

At `d0edb384`, `DRAWN_SEEDS=5000..5560` drew 560 fresh studies without signal plans on their ways. Of those, 529 converged. Seven had a true gap of over 2%, and the worst had 3.3%.
