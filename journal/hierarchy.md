# What replaces the fans' sweeps, and where should a large study start?

## The problem

A study of the main job's city cost about 43,000 core-seconds. Its first replanning took 3,723 of them, and each later one 1,862. By `perf`, the [fans'](fans.md) sweeps were 50% of the first
and 63% of the second, and following and timing routes 13% and 16%. A sweep reaches as far as its fan's longest trip, so it cost 40 to 60 ms however few trips searched.
And on empty roads the city's own routes already had a gap of 14.5%, which took a loading, 25 million proposals and 22 million switches to mend.

## The choice

- **One contraction hierarchy of the empty roads** gives a fan's 64 lanes of times only where a search asks. It is never customised, which is what [an earlier trial](router.md) found too dear.
  A run with one LP builds it and writes it as a table. Each machine reads that once, and keeps it on its shelf for the whole study.
  At full size a prototype had 13 million hops, took 100 to 118 core-seconds, and made a fan cost 12 ms with all its routes or 3.5 ms with a tenth.
- **A large synthetic city starts on its fastest routes.** An import has those already, or has its user's.
- **A replanning follows and times a route once,** unless a rule, a closure or a full exit bears on it.
- **A search's bounds are inflated** by a sixteenth, and by half the trip's own share of delay, up to a half in all.

The gap is still found by exact searches with landmarks. Where any rule bears on routes there is no hierarchy, as there were no fans.
