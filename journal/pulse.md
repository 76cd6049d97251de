# Telling one endless call from many that end

## The problem

The worker timeout is meant for one call into the model. But the agent saw only some calls: those that start or close an LP, and all of them in an epoch that two timeouts had made wary.
So [many slow calls passed for one](bugs/handlers-of-a-third-of-a-second-are-taken-for-stuck.md), and [an endless one inherited another's declaration](bugs/endless-handler-is-never-found-after-another-call-declared-long-work.md).
Both came of noting calls at six places in the kernel, which left out the inner loop and the moves.

## The rule

Every call begins by writing one word of shared memory, the **pulse**: a new number, its LP, and no declaration. `Memory::enter` does that, and every handler, start and close passes through it.
The agent restarts the timeout whenever the word has changed.

| option | why, or why not |
|---|---|
| Read the clock after every event | It costs as much as a light event |
| Shorter batches | Any batch of more than one event has the same fault |
| A function that the kernel calls for each event | An indirect call in the inner loop, whose registers would be spilt around it |
| A counter of the thread | A stretch runs a whole kernel within one declared call, and its events would end that declaration |
| A thread in each worker that copies a counter out | Hundreds of threads that wake several times a second |
| **A pointer into the shared memory, among the kernel's effects** | Built. It needs one `unsafe` line, since the pointer is kept beside the memory's owner |

## The cost

Two loads and a store for each event, in a cache line that nothing else writes. In test builds on crowded cores the inner loop took 5 to 9% more samples, which is under 3% of a worker's time. The two builds were inlined differently, and no release build has been timed.
