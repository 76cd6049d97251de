# Fresh seeds that still failed

When the simulator began to [draw more faults](faults-that-were-never-drawn.md), 32 of 160,000 fresh seeds failed, and 88100215 in a smaller batch. Those that were not mended at once
were kept as cases, with a test that was expected to fail. None is left. The last was 86003828, in which [a finished run lost the copies that it was resumed with](finished-run-drops-options.md).
