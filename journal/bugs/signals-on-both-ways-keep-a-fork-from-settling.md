# Signals on both ways kept a fork from settling

**Who found it.** Independent testing of traffic.

**How it showed.** Hundreds stayed on a way that was 162 s longer. Now none do, and the gap is 0.

The cause, the fix and the test are those of [its twin](signals-on-both-ways-converge-a-third-short.md).
