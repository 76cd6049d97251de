# The baseline

| | |
|---|---|
| Commit | `06dbd6c`, tagged `baseline` |
| Night time | **166.5 s**, one run: 600 workers on 100 two-core virtual machines, default settings |
| Last result saved | 166.1 s |
| Core-seconds | 2,162 |
| Committed / executed | 0.889 |
| Largest worker | 306 MiB |
| **Row digest** | `38ff4c2c0e93688d` |
| **Event digest** | `c309b3557841ad94` |

The digests are the sequential engine's, which took 1,483 s for the 2,361,236,298 events. They are pinned: only the fix of a
proven bug in the model may change them. The hot spots are as they were given.

This is the first commit that can finish the job on real machines, and it has no tuning. Its parent could not: its step
collapsed to one tick ([pacing.md](pacing.md)).

The run was not made first, as it should have been. The first attempt, on a cluster where several machines were starved by
other tenants, was cut off at 150 s with 62% of the trips saved, and tuning went on meanwhile. The figure above is from later
the same day, on the same machines and in the same quarter of an hour as those in
[earlier-timings](earlier-timings.md). The bare loop took 6.7 s there.

Workers spent 160 of the 166 seconds waiting for GVT.
