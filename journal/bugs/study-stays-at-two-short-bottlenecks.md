# A study does not find the way round two short bottlenecks side by side (open)

**How it shows.** Two short, narrow links leave one fork, beside an empty detour that is faster than either when full. After 60 iterations the study has
933 vehicle-hours, where going round takes 122. Three of four other such forks ended at 4 to 12 times the right figure. Each says that it did not converge,
but more iterations do not help, since the step has fallen to its least. `79c8876` called the first one converged at 868.

**Cause.** Not established. [`spillback.rs`](study-converges-behind-a-short-bottleneck.md) takes only the links of a driver's own route for full, so the way round that it
finds is probably the other bottleneck.

**What was tried.** Nothing yet.

**Test.** `testing/known-bugs/traffic/study-stays-at-two-short-bottlenecks`, which is expected to fail.
