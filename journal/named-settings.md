# A command carries only what it names, and a deletion has a ticket

## The problem

Three layers each guessed at a run's settings. The client sent all that its folder recorded. The HTTP layer laid that over the run's entry, or over a manifest, or over the defaults if it could read neither.
The coordinator then checked that the settings had not changed since they were read. Each guess was wrong somewhere: [a hold was dropped](bugs/resume-with-copies-drops-a-hold-and-keep-deletes-the-run.md),
[a priority was taken back](bugs/plain-resume-takes-back-a-priority-that-was-set-over-http.md), and [copies were not made](bugs/resume-with-copies-exits-with-0-and-makes-none.md).

## Settings

| option | why it lost or won |
|---|---|
| Answer 503 while the HTTP layer is unsure, unless the request names every key | It mends one case, and keeps all three guesses |
| Merge in the coordinator as the command arrives | The entry of a finished run, or of one that only manifests tell of, does not have all the settings |
| **Merge in the run's job, once its epoch has read the manifests** | That is where a plain resumption finds its settings already. Any news of the run from a disk ends the job, so they cannot go stale |

The patch is a typed struct, made by one macro from the list of keys. A setting that is missing from that list does not compile.

Two commands with no known order still each stand for whole settings, of which a hold and the most copies win. To merge those key by key would need a new format of the catalog.

## A hold that fails

A hold needs an epoch, which needs as many machines as the run has copies. So it fails just when the cluster is in trouble, and `--keep` then deleted the run.

| option | why it lost or won |
|---|---|
| Spare every run whose last resumption has failed | A failed `--copies 9` would keep a run for ever |
| Set the hold at once, before its epoch | A command that is refused would have changed a setting |
| **Note the wish beside the command, and spare the run while it stands** | It is filed as a reminder is, so the format stays. Later commands carry it forward until one names the hold |

## Deletions

A deletion is refused if the run has had any command since its ticket was read. The heads alone do not show that, since a resumption that finds nothing to do is no head, and yet says that the run is wanted.
So ten of a ticket's random bits now count the commands.

A request with no ticket is dated by its connection, as a cancel is. But reminders and submissions have no dates, and to give them some would get cancels refused for no reason. So a deletion is held against the
record's last change to the run, whatever that was. If the record no longer has that change, the latest that it has dropped stands in. The price of a wrong guess is one 503.
