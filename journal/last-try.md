# Blaming a run for lost coordinators

## The problem

A run that costs four coordinators in a row is stopped. But the record looks the same if [a rolling restart](bugs/restarts-in-turn-stop-a-run.md) or
[another run](bugs/harmless-run-is-stopped-for-a-deadly-one.md) ended them. Only an experiment can tell.

## The options

| option | against |
|---|---|
| Turns of 6 s, which is what there was | A run that kills after 8 s has the next one blamed |
| Turns that double, with the first run's epoch ended | What it began, such as a leak, can still kill in the next turn |
| Forgive a loss for each other machine that restarts | Beside one machine that flaps, a deadly run is never stopped |
| **A last try: after a calm spell, beside no other suspect, until it saves or its epoch ends** | Suspects wait for each other's first checkpoints |

Only the last was built. A turn of 60 s had once let a troubled run stall a healthy one. That does not recur, since a run whose epoch fails goes to the back.
Runs with no losses never wait, and the first three coordinators take up everything at once, so ordinary failures cost no more than before.

## A wrong guess

The last try was at first due after three *losses*. But a coordinator that has only lost its office can die later of a model that it had begun to build. The count then
went from two to four with no last try, and a harmless run was stopped, in seed 2 of `a_slow_run_is_not_stopped_beside_one_that_ends_coordinators`. The old rule had the same hole, which
may be why that test [once failed](catalog.md). Every earlier attempt now counts towards the last try, and only lost ones towards the stop.

## What it cannot tell

A run is still blamed if the fourth coordinator is killed, with no drain, after the calm spell and before the run's first checkpoint. So it is if a new deadly run is submitted just then.
