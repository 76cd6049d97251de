# A run's age, without a wall clock

## The problem

`--keep` compared the coordinator's wall clock with the stamp of a run's last decision. A stamp is made to order changes: it never falls, it may come from
any machine's clock, and a finish that the census finds does not renew it. Testers had runs deleted when they were seconds old in two ways, and kept for ever in a third.

## The options

| option | why not |
|---|---|
| Read the wall clock afresh, and stamp every finish | A clock that is ahead still deletes everything |
| Ask a majority of clocks | Machines share a source of time, and are wrong together |
| Count in the coordinator's memory alone | With a restart each week, `--keep 30d` never deletes anything |
| One counter in the record, and its reading in each entry | A supervised etcd loses the record at a power cut, and an adopted entry would bring another cluster's reading |
| An age in each entry | Chosen |

None of the first four was built.

## The choice

An entry's age is a lower bound. A coordinator adds only the time for which it has itself seen the run finished, by its monotonic clock.
It writes the age down at doubling intervals, up to a thirty-second part of `--keep`. Ageing changes no stamp, and the age breaks only a tie between two entries.
Otherwise an old disk's entry could grow to outrank a later repair.

The age took a third variant of what was an `Option` of settings. Postcard encodes the first two as before, so old catalogs and records need no second reader, and keep their digests.

A study's runs are `held`, which is a setting, so that the manifests have it too. We thought of sparing a run while another of its study is unfinished.
But a command that is killed leaves no unfinished run, and only the study's folder knows that it has more to do.

## The cost

Deletion is late by the cluster's downtime, and by what each lost coordinator had not written. Each kept run is written about 32 more times, and about ten times for each coordinator.
The coordinator looks over all entries at most once a second, and once a minute with a `--keep` of a day or more. A study that is given up keeps its last runs until someone deletes them.
