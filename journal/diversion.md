# Diversion on the day

## The problem

A one-hour closure cost 402 vehicle-hours in a plain run, where nobody diverts, and 54 in a study, where everyone foresees it. Planners need what lies between.
A driver's choice then depends on recent times all over the network, and a handler may read only its own LP.

## Options

| Option | Why, or why not |
|---|---|
| Bulletins made of committed rows, fetched by each machine, with workers held back to the last one | It needs a new kind of input in the kernel, the agent and the checkpoint, and 72 rounds of GVT for the main job. Not built |
| Driving the day several times, each with the last one's times | Exact only after as many days as there are bulletins |
| Sending news to every intersection near a queue | Thousands of messages for each item, and a table at every LP |
| A desk that answers a driver's question with a message to a later intersection | The answer has to wait there for the vehicle, which needs a mailbox at every LP |
| **The vehicle itself goes down its link by way of a desk** | Chosen. One LP in 1,024 keeps the news in its cells. The detour takes no simulated time, and the vehicle's event is the question and the answer. The engine is untouched, so rollback and recovery need nothing new |

A vehicle carries 128 bits of detour, and goes back to its plan where the two meet. A longer detour is cut, and searched again from where it ends.

## Queues for a shut link

Under strict FIFO the first driver who waits for a shut link blocks the approach, so on a simple fork 30% informed would cost as much as none. If instead everyone
turned off at the barrier, the share would hardly matter. So informed drivers pass those who wait, who keep their places on the link. With nobody informed the
day has the plain run's hours to the millisecond, which a test holds it to.

## News

Times of vehicles that leave a link say nothing when nobody leaves. So an intersection with a queue looks at it each minute, and reports the longer of its first
vehicle's wait and the time to clear it. Only a time that is a minute over the study's is sent, and a driver searches only if the route has such a link or one that the
project changes. Otherwise informed drivers would gain the study's own gap, and that would be credited to the news.

On a fork whose main way keeps 450 an hour for 900 trips, the narrowing costs 450 vehicle-hours with nobody informed and 30 with everyone. 450 trips have to go round, and 522 do,
because the news lags.

## Cost

A fortieth of the city has 1M trips. These are core-seconds of a sequential day, from one run each of the tests' build on a busy machine. The aim was twice the plain day.

| | Nobody informed | Half informed |
|---|---|---|
| No project | 30 | 43, 1.5x |
| The 20 busiest links shut | 33 to 38 | 120, **3.2x to 3.7x**, with 59,514 diversions |
