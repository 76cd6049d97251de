# The promises, checked from outside with drains in a storm and studies that lose their inputs

**The question.** The kernel, the path of rows and the handling of large clusters were all changed for speed. Do [the promises](../docs/evidence/promises.md) still hold, and can the checks still fail?
A model that wrote none of that code made this check. [replaced-tests.md](replaced-tests.md) has its reading of the changed tests, and [fault-tests.md](../docs/evidence/fault-tests.md) the results on the last code.

It aimed at what [the check before](outside-check-of-members.md) had left out. `storm.py --drains` and the stories `drains-N` drain two machines while another fault strikes, and erase both as soon as
the command allows. One at a time would prove nothing, since the other copy hides a drain that returns too soon. `testing/operations/test_chains.py` takes away a study's inputs, for a while or for good.

## The results on the way

The builds were releases, on five shared cores of a machine whose load was between 60 and 145.

| code | check | result |
|---|---|---|
| `6798991c` | 122 reproducers of the bugs of `bd93a2d` | 120 gone. Two looked for files that are no longer written; copies that look at the record and the API instead passed |
| `6798991c` | Two storms with drains, and `drains-1` | Held |
| `6798991c` | 18 cases of chains that lose disks or are shut down | Right, but for **the bug** below |
| `326187bb` | The sweep, 120 scenarios against `6798991c`; three storms | Held |
| `326187bb` | Five random stories, 52 faults | **The same bug** in `drains-2001`, where the holders were only off for 20 s |
| `fae5bf22` | 78 operations; 54 reproducers of the bugs of `ca1633c` | All passed |
| `fae5bf22` | [The guide to a region](../docs/guide/region.md), as typed, from a wheel | Every step ran, in 20 minutes. The deadline left the ranking with no verdict; the comparison saved 862 hours and the closure cost 7,290 |

**The bug.** A worker that could not fetch a study's input told the planner that it had panicked, with a line of source. Results were right. It now gives only the reason (`c8925ae5`).

## A planted bug that applies may plant nothing

The tests demand only that each patch applies. Of 79 at `6798991c`, 71 were caught as written. None of the other eight hid a bug of the product.

| planted bug | what had happened | now |
|---|---|---|
| `answer-without-etcd` | It did not compile | It remembers a whole entry, and names none of its fields |
| `confirm-a-cancel-early` | Cancels had left the branch that it changed | It changes theirs |
| `let-a-stopped-run-gain-rows` | A cancel had stopped causing a repair, so its test reached none | A new test destroys a machine after the cancel, and demands a repair |
| `pass-on-before-the-ports` | Relays use the agent's port, so it was no bug | `lose-an-early-frame` drops those frames |
| `hold-office-when-too-slow` | A second rule hands over first | It turns both off. Nothing shows that the first is still needed |
| `wait-without-copying` | Its kept case had drifted, though it still took its path | The test of copies during a wait catches it |
| `start-from-the-latest-epoch`, `take-a-missing-file-for-intact` | The first seed to fail did so in other words | The same words must come in five failures |

`admit-a-restarting-agent` is still caught only by a unit test.

## The last code

At `48a714f5` the 54 reproducers were gone, and so were 120 of the 122, with the same two untested. `scripts/main-job.sh` gave both digests in a fresh clone.

Running everything at once, beside `scripts/test.sh`, was a mistake. The load reached 225, and four stories failed their wait of three minutes. No limit was changed, and they were not played again.
Load is the likely cause, but that is not proved. The three chains never ended, so their outputs were not compared, and the judge took their runs for made up or left out.

| story | when its time ran out |
|---|---|
| `ranking` | 114 of 124 runs, the last 1 s before |
| `drains` | 80% of the run, and advancing |
| `drains-2001` | 41 of the study's 50 runs, the last 2 s before |
| `chain-3001` | 25 of the study's 26 runs, the last 3 s before |

At that load the main job took ten minutes and over twenty epochs, most of them ended for a worker that was starved.

| failing seed, at `06ef5310` | what happened |
|---|---|
| 950080021 | A run with `--step 2 --lead 50` crawls. It is a known issue |
| 950063411 | Every disk but one guest's was restored from a backup, and a complete list showed a deleted run. The guarantees had promised that it would say that it was incomplete, which it cannot know. **They were narrowed** |
| 950082684 | A machine deleted state that a later published checkpoint had replaced, while a new record that had taken no census still named the earlier one |
| 950029344 | Every disk was erased, and five resumptions each waited out their patience. The checker allows three |

The checker was not changed, and the last three have no test. The author of this check replayed the middle two.

Later, on a quiet machine, three fresh stories passed. So did all 97 operations tests and a study from `pip install` of a git URL, and all 82 planted bugs were caught.

Two fixes came after all of this. `large_calls` failed because a summary gave a peak memory of 0: the last manifest could be signed before the closing round's reports had come, as in 31 of 300 tiny runs under load.
It now waits for them. And a crowd of strangers grew an agent by 101 MiB, where 96 are allowed, since each bulk connection had gained 32 KiB of read-ahead before it showed a certificate.
The read-ahead was taken out again, after the main job had been timed with it.

Not checked: real machines, wrong clocks, 600 agents, and studies large enough for sparing choice.
