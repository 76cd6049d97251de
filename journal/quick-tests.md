# Running the tests side by side

**The problem.** `scripts/test.sh` took 26 minutes on 32 cores. Its eleven stages took turns, and so did the test binaries within
`cargo test`, each ending on one long test. Yet while a binary ran it had 32 tests at once, and studies starved the clusters beside them.
A cluster rightly leaves out a starved machine, so eight tests had been given excuses ([tests-blame-a-starved-machine](bugs/tests-blame-a-starved-machine.md)).

**What the stages cost.** One run, on 20 cores of a machine whose load was between 60 and 180. So only the processor times mean much.

| stage | processor time | note |
|---|---|---|
| `cargo`, 802 tests | 2,725 s | Studies and the simulator |
| `example` | 1,329 s | Nearly all is compiling: a crate outside the workspace asks its libraries for other features |
| `blackbox` | 1,168 s | Too low, since processes that die with their namespace are not counted |
| `python` | 1,166 s | Mostly compiling, for the same reason as `example` |
| `cluster`, 151 tests | 612 s | The tests' own times add up to 2,575 s. They mostly wait |
| `lint`, `docs`, `pages`, `s3` | 446, 119, 133 and 18 s | |

**The options.**

- Every stage at once on every core. Not tried: it would starve the clusters further.
- `nice` for the compilers and studies. Not tried: it orders only our own processes, and each program would still size its threads by the whole machine.
- Four groups of stages, each on cores of its own. This was chosen. The shares follow the table, and under 16 cores the stages take turns as before.

nextest runs the tests of all binaries from one queue, the longest first. It is given the list of binaries that the one build left, so it never waits
for cargo's lock, which the group that compiles holds. The wheel's build shares what is compiled, but has its own target folder. Otherwise it would
replace the program under running clusters, whose agents would then be of two builds.

**What that bought besides time.** The tests with excuses now run alone on their group's cores, and the excuses are gone. In the run above all 151 passed
in that form, on four shared cores.

**What failed.** In that run the story `zones` did not end within its 180 s. Its GVT rose steadily throughout, and the whole stage had got less than one core of its seven.
It passed when it had more. `taskset` keeps our own stages apart, and does nothing about other work on the machine.

Bash has a command that it starts with `&` ignore SIGINT, and children inherit that. Tests send that signal, so each group is started as a job.

## One queue in place of fixed shares

**The problem.** The whole script had grown to 1,662 s. Nobody knew each stage's time, since a passing run's output was not kept, so the shares were those of the
table above, from before `operations`, `storm`, `crowd` and `known_bugs` were added. A group that ended early left its cores idle.

| change | why | what was seen |
|---|---|---|
| Equal groups of eight cores take stages from one queue, the longest first. `blackbox` and `operations` are in two shards each | Shares need figures and go stale. A queue needs only a rough order | Tried with stand-ins for the stages. The order is a guess until a whole run has printed its times |
| The feature `as-in-tests` of the crate `tidewarp` | Five features of libraries differed, and two more for the example, and all that depends on those was compiled again | The wheel compiles no library again |
| Only `operations`, `sweep` and `known_bugs` wait for earlier releases, which share one target folder | Every stage waited, and each release compiled every library | Not timed |
| Packages are installed beside the build | They took turns | Not timed |
| `known_bugs` runs only the steady reproducers | The others cannot fail it, and could take 300 s | The steady ones take under 10 s each |
| The tests of a slow store are given a limit of 6 s | They had to outlast 30 s | 7 s each, from 35 |

`lint` still checks the example with only the features that a modeller's crate would have. If the wheel or the example begins to compile libraries again, compare
`cargo tree -e normal,no-proc-macro -f '{p} {f}'` for it with the same for the workspace and its `dev` edges, and add what differs to the feature.
Our first comparison left in the build scripts' crates, which hid that `bitflags` differed, and `parquet` and `object_store` were still compiled twice.
Giving those features to every build was the other option. It would have put Tokio's clock for tests into the released program.
