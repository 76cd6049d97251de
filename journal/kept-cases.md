# Regressions keep plans, not seeds

## The problem

When a seed of [the simulator](simulator.md) found a bug, we mended the bug and put the seed's number in a test. There were 42
such numbers. But a number is only an input to a generator. Each new kind of fault or setting changes the plan that it draws, and
each change to a protocol's timing changes the victims, since those come from the same generator as the network's delays. The
tests went on passing, and nothing showed whether they still tested anything.

We found out by building the commit before each fix and replaying the seed there. Only 22 of the 42 failed on any commit that
we tried. The others presumably failed on work that was never committed. At the commit before its fix, one that was
kept for a minute of slow network drew a pause of two seconds, a slow network for 178 ms and a broken link.

## The options

1. **Freeze the drawing of plans.** We had tried that, by adding new faults only after a seed's "plain" plan. It made the drawing
   awkward, the plain plan changed all the same when a setting was added, and it did nothing for the victims.
2. **Record every throw of the generator.** That replays exactly, but only until a protocol sends one more message.
3. **Write each case by hand in Rust**, as the tests of migration are. These are the clearest, but a failure with twelve faults is
   seldom understood well enough at first to be cut down, and the long form is what is known to fail.
4. **Write down the plan, the victims and the lengths, and say what must be seen to happen.**

We chose the fourth. A *case* is a file in `testing/simulator/cases`. It has a comment on what went wrong, one line for each fault,
the cluster, the settings and the scenario. It is in RON, since that writes Rust's enums as they are written in the code.

```sh
cargo run --release -p tidewarp-simulator -- --capture 12070738 > testing/simulator/cases/NAME.ron
cargo run --release -p tidewarp-simulator -- --case testing/simulator/cases/NAME.ron --attempt 3
```

The author adds the comment and the *path*: marks that must come in order, such as a disk refusing a write, then hanging, then the
run stopping for too few machines. Timing still shifts, so the test makes eight attempts with different delays, and then more, up to
400, until one has taken the path. Every attempt must keep the promises, so no failure is tried away. A case whose path is never taken
fails the test, and must be aimed afresh.

## How well it holds

With the system as it was before their fixes, these failed in so many of eight attempts. A seed alone would have given one each, and
none after the next change.

| case | attempts that failed |
|---|---:|
| `full-disk-then-hangs`, `full-disk-hangs-before-its-test`, `room-is-only-absent` | 8 |
| `disks-have-room-again-during-an-enrolment` | 7 |
| `cut-off-coordinator-has-a-newcomer`, `disk-was-full-when-the-enrolment-began` | 5 |
| `cut-off-coordinator-has-three-newcomers` | 2 |
| `census-before-the-hosts-have-told` | 1 |

The last needs two heartbeats to be on their way at one moment, and a path cannot say that. So a path shows that the situation arose,
and not that the old bug would have struck. Only a planted bug shows that, and only the newest cases have one.

Of the 42 old seeds, those that failed on an old commit were captured there, with their victims. The others keep the plan of the commit
that added them, and where that did not bring about what [bugs-found.md](bugs-found.md) describes, the faults were aimed by hand. Each
such file says so.

## Two planted bugs that no check caught

**`keep-a-held-back-gvt`** needs a worker to retreat while GVT is held at a lost checkpoint. Its test swept 360 plans and demanded that
five both recompute and retreat. They did, but in the wrong order: the simulated operator raises the memory when it resumes a run, so
nobody retreated afterwards. An ordered path showed that at once. Our first guess, that too little history built up, cost a dozen
useless scenarios. The case `retreat-while-gvt-is-held` resumes with the same memory and slows a disk to prolong the hold. Even so it
catches the bug in only about one attempt of eight, so a unit test of the coordinator's rounds now guards it as well.

**`hold-office-when-outnumbered`** was invisible because a lone agent of another build gives way to any challenger that reaches more
machines. The count of builds matters only when the minority has a run at work, which takes two machines, and the simulator gave each
machine a build of its own. With two on one build it is caught in 16 attempts of 16.
