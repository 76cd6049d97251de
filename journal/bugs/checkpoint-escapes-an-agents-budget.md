# A checkpoint escapes an agent's memory budget

**This is open.** With four workers of 1 GiB that wrote 64 million rows, an agent reached 623 MiB, where its budget is 512.

An agent holds its workers' state and rows from a cut until they are saved, with the rows that it is sent, the parts that it makes, and the copies that it keeps for others. None of that is counted.
It does not grow with the interval alone, since a worker asks for a cut when rows fill a quarter of its room. So it follows the workers' budgets, and not the agent's.

With workers of 256 MiB, which ask four times as often, the same run's agent reached 306 MiB. So asking sooner helps less than in proportion, costs a copy of all the state each time, and does nothing for the state
itself or for the rows of `close`. A bound needs state and rows to be streamed to the disks. That has not been tried.

The reproducer is in `testing/known-bugs/saving`.
