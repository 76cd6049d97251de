# Going through a chain again

## The problem

A chain resumes by going through its command again from the start. Testers found eleven bugs in that, with two causes. The second pass wrote
everything that the first had written, whatever was there. And it believed that the agents still had just what its record said, under ids that nobody else could use.

## Outputs

A finished chain's outputs change only by `--recompute`, `--iterations` or `--gap`. One write of the record then marks the chain as unfinished and its outputs as old, and they go to `set-aside/` before any run starts.
A command that is killed in between leaves that to the next.

Otherwise the folder's `Writer` drops every write over an intact output. We thought of a separate path that only mends, but each of the four kinds of chain would need one,
and a missing file can be made only by going through the runs. One test in the writer covers them all. A needless `resume` still computes the skims, as it did before.

## Runs

| option | why not |
|---|---|
| Record a fresh id and the scenario's hash before each submission | It costs a sync for each run, and a ranking has thousands. The cluster has the hash already |
| Make each id from the run's scenario | Two copies would still share runs, and delete each other's |
| A nonce for each command, and ask the agents about older runs | Chosen. It costs one sync for each command |

Neither of the first two was built. A run has a folder from before it is submitted, so a command can list those that were under way before it draws its nonce.
It goes on with one only if the agents' manifest has the same scenario. That replaced the guesses at which runs might have begun, and which rows were an older run's.

A copy is told by its folder's inode and time of birth. A mistake one way leaves a few runs on the cluster. A mistake the other way, as with a snapshot of the file system,
costs the other folder a `--recompute` if it is unfinished. Neither gives a wrong answer.
