# Fresh seeds that still failed

When the simulator began to [draw more faults](faults-that-were-never-drawn.md), 32 of 160,000 fresh seeds failed, and 88100215 in a smaller batch. Those that were not mended at once
were kept as cases, with a test that was expected to fail. None is left. The last was 86003828, in which [a finished run lost the copies that it was resumed with](finished-run-drops-options.md).

Of the last 364,000 fresh seeds, twelve failed. Three showed bugs that are mended, and five were [false](checker-raises-three-false-alarms.md) [alarms](checker-counts-on-machines-that-cannot-help.md). Four still fail, on three open bugs:
[a build that ties](tied-build-gives-way-only-once.md), [a list that does not name a guest](list-does-not-name-a-guest.md) and [a slow coordinator](slow-coordinator-stalls-a-run.md).
