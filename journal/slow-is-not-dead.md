# Telling slow from dead

## The problem

Limits assumed a rate: 10 MB/s for a disk, and a sixtieth of a core for a worker. Below those, a run [restarted for ever](bugs/slow-store-is-taken-for-hung-and-nothing-is-saved.md),
though a restart cures nothing when everything is as slow. The rule is now that a limit counts only time without progress, and that something slow is replaced only if something else is seen to do better.

## Disks and stores

| how a task shows progress | outcome |
|---|---|
| A lower assumed rate | At the 10 kB/s that uploads are promised, a hang under 28 MB would go unseen for 47 minutes |
| Learning the rate from finished writes | The first write still fails, and at 100 kB/s the run stops before it has taught anything |
| The agent tries a small write when a large one is late | One write that hangs for good beside it would be excused for as long as at the lowest rate |
| **Each task notes its own steps** (`checkpoint/src/headway.rs`) | Chosen, and the only one built. It replaced the inventory's own flag |

A sync shows no steps, so a large file is first written back a megabyte at a time, with `sync_file_range`. To sync each portion instead would cost a commit of the
file system's journal for each. S3's client shows nothing of a part until it is answered. But each request has a limit of its own, so there the small write is safe, and counts as a step.

## Cores

"A runnable worker is alive" was not enough. The machines then found themselves starved one after another, and each was left out until half were. And a single worker that is
throttled on a healthy machine would hold a run back for good. So both verdicts are comparisons, made at one time since loads come and go: a worker against a trial, and a
machine's trial against those of three others. With 48 workers and 30 busy programs on one core, restarts in 100 s went from six to none.

At first a machine compared itself again every few seconds, with five trials each time. With 50 agents on one core, the coordinator then gave no answer, where the old program's did: a machine that
calls itself sick at least tests itself seldom. Comparisons now back off in the same way, and a machine that has found overload answers others without a trial.

## Small writes

A small write has no steps. With the simulator's disks a hundred times slower, one write in fifty takes up to ten times the usual 0.2 s, and a machine was left out for it.
A disk now hangs only after sixteen of its usual times, where it was six. That changes nothing for one whose writes take under 125 ms.
