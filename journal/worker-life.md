# Worker processes that outlive their epoch

## The problem

Every epoch started its workers afresh. A profile of the main job showed 6% of their time in the system's clearing of new pages, and on virtual machines each such page may be a fault on the host too.

## The options

1. **Keep everything:** the process, its socket, the shared memory and the relay's links, with the epoch on every frame. Each of those may hold half a message when an epoch ends, and each would need its own way of finding the next whole one.
2. **Keep only the process.** Each epoch hands it a new socket and new shared memory over a control socket, and the relay is new as before. The worker drops all its values, and only the allocator's free memory remains.

We built the second alone. Nothing that was sent in one epoch can then reach the next, so the protocols and the simulator did not change, and a reset worker runs the same code on the same input as a new one. Dialling four links again takes a few milliseconds.

## The rules

- A worker answers its reset with one byte. It is killed if that takes over a second, and an epoch waits 200 ms for it before starting another.
- If any worker of a machine has exited or fallen silent, all of that epoch's workers there are killed, since a worker that crawls might still answer in time.
- Idle workers are killed after a minute, or as soon as an epoch has started that did not need them.

At first any trouble that a worker reported counted as its failure. A broken link is reported in that way, so one death replaced the workers of every neighbour. The test of reuse showed it.

## What it gains

A night that finds its workers idle is [0.46 s shorter](night-time.md), with a standard error of 0.20 s, and takes 22 fewer core-seconds. The first night on fresh agents gains nothing.

A worker's peak memory now includes what it kept from an earlier run with the same budget. A stream of small runs can keep a large run's memory in use for as long as it lasts.
