# One index for a results folder

**The problem.** What a folder held was spread over `.made/`, `.tidewarp-checksums`, `.earlier-summary.json` and the listing. All three were hidden, so
`cp out/*` lost them, and the copy could then be proved only by computing its rows again. Rust and Python each parsed the list, and each had its own rule for
when a missing line was excused. Each name cost two syncs to mark, and each part one to list.

| option | verdict |
|---|---|
| Keep the list that is only added to, and make it visible | It needs no lock. But it never forgets a file, cannot hold the summary, and leaves the marks |
| Derive `summary.json` from the index | Not built. Users read the summary by name, and it counts parts that the folder has never had |
| **One `index.json`, replaced by a rename** | Built. `report` writes while a run goes on, so the index has a lock of its own |

**What is listed when.** A file is listed before it is named, with its last four versions, so a kill between the two harms nothing. All the parts that are ready
share one change, and so does a sequential run's note of its progress. What no answer depends on, such as forgetting a removed file, waits for the next change.
The index's contents are synced, but not its name before a part gets its own. A power cut may so leave a part unlisted, and `resume` checks it.

**Earlier folders.** `legacy` turns the hidden files into an index in memory, and Python asks the program for that. The excuses for a missing line are made once, there:
such a part is listed with no version. Whatever comes later and is not listed is refused, which is stricter than before.

| syncs in the results folder, by `strace`, for the example town | before | after |
|---|---|---|
| `run --sequential`, 42 parts | 165 | 85 |
| `run --workers 2` | 165 | 95 |
| `assign --iterations 4 --sequential` | 585 | 431 |

The study's two figures are of builds that differ in more than the index.

**A chain's runs.** A ranking of 44 lines on a small city stood still for over five minutes in one save, on a crowded machine. A save frees every run that was discarded since the last, and for each it read the index,
although nearly all had lived only in memory. The pause before the next save is ten times the last one's cost, so a slow save gathered more to free, and the next was slower still.
Now a name that is absent reads no index, forgetting a folder no longer goes through all the files, and a save lists all its tables in one change.
Forty projects on two roads, with `--seeds 4 --iterations 12`, then took 55 s on three cores. Beside it the old build had not ended after ten minutes, nor heeded a `SIGTERM` for seven. The three changes were not timed apart.

**A wrong guess.** We expected to lose about 550 lines, and gained some 300. The lock and the migration are new. And the checks against the summary cannot go:
they are all that a folder of the first releases has, and `verify` must see a folder as a reader by glob does, whatever the index says.
