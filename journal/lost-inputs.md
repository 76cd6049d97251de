# What does a study do when an input is lost?

## The problem

A run's tables lie on two machines, and a night on a hundred machines that fail will lose both of some pair. The chain then stopped, and `resume --recompute` began again
from its first run. For a ranking that threw away a night, to mend one seed of one project.

## The options

| option | why, or why not |
|---|---|
| More copies | It makes the stop rarer, and each run dearer. The stop would still need an operator |
| `resume --recompute` of the lost run, under its own id | Its inputs have been deleted, and a deleted id stays deleted |
| Save each run's scenario in the record | A command asks for all its runs again when it resumes, so the chain has them in memory for nothing |
| Make it again, fetch it, and send it with each scenario | The main job's plans are 0.7 GB, and would pass through the client to every machine |
| **Make it again under a new id, which only agents see** | Chosen. The command keeps the old id, and the chain replaces it in each scenario that it submits |

## How it works

A worker that cannot read a run names it, and its own run stops with those words. The chain marks that input as lost, and walks back through the runs that made it until each
branch meets one that is at hand. It makes those in between in order, checks each digest against the record, and discards each as soon as it has served. An input that proves to be lost
too is met in the same way. The old run is deleted only once the new one has come out the same, since a holder may yet come back.

## What it costs

A large run has parts in every group of machines, so an older run kept as an anchor would be lost with the newer. None is kept. A study therefore repeats its iterations from the start,
and a ranking repeats one case under one seed. The other cases finish the runs that they have begun, and wait meanwhile.

Finished work is not made again. What it reported may be another build's, so `resume` only mends it.
