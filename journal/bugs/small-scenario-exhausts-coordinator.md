# A small scenario exhausted the coordinator

A valid scenario of 235 KB took gigabytes to build, since the synthetic city has a wave for each hot spot and each point of the profile.

The agent ran the model's own code with no limit, so bounding this one product would have left every other. The model is now built by a child process,
whose resident memory and processor time are limited ([http.md](../../docs/reference/http.md#bounds)). A builder that is killed from outside is started again. If none can live, a
submission is refused, and the model of a run that is already saved is built in the agent as before, so that a sick coordinator does not stop it.

A limit on the memory that is asked for was tried first. It refused a scenario with a comment of 12 MiB, because the parser asks for much that it never touches.

The tests are in `crates/cli/tests/cluster/scenarios.rs`. The cost is a process for each run and each new coordinator, and that a cluster refuses a model
which takes over a minute or over the agents' `--memory` to build.

**Tried against it.** With every builder of a saved run's model killed, the run went on under a new coordinator. One that was frozen [stalled it](frozen-builder-stalls-a-saved-run.md), which is mended.
