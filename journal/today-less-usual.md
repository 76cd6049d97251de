# Today's cost, less the usual one

## The problem

Independent testing found 15 wrong answers on [days with a surprise](diversion.md). The adviser guessed from a project's tables which links might be dearer or better, judged news link by
link, and decided a second time at the barrier by other rules. And `end` stood for the last departure, the end of the run and "the rest of the day".

## The invariant

A driver takes another route only if it saves the driver's threshold, and that much more than it would on a usual day. `day/outlook.rs` has both graphs, numbered alike, and one clock for
both. The usual graph is built from the scenario as it was before the `day` override, so it needs no list of the ways in which a day may differ. The two flags that are left,
"doubtful" and "may be cheaper", only spare work. An irrelevant project sets both, and the drawn test demands the same trips to the millisecond.

A route is also set against today's roads without news. Otherwise a driver on a road that has become 11 minutes faster would ignore a queue of 8.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| News for a driver who is not moving | A question to the desk and back, for those near the head of a queue. Departures are prepared 16 s early | Deciding on the spot without news, which was the bug. Asking only for the first vehicle would hold up each by a round trip |
| A queue on short links | A minute, or a quarter of the link's usual time | A lower fixed threshold, which only moves the bug to shorter links |
| Keeping a usual day usual | Leaving out the red light, and taking the study's greatest delay in the bins around | No news before the first surprise. An irrelevant project would then switch the noise on |
| The links behind a driver, for bans of several | 12 bits of the vehicle, taken from the lead, which became a power of two | A larger vehicle, which would change the event digests of stored days |
| What a day is set against | The study if all its trips arrived under the same rules, or else a second run | Always a second run |

Only the chosen ones were built. With no project and everyone informed, Anaheim has 4 diversions, and had 22.

## Wrong guesses

- Short links were thought to be the only trouble. Once they were news, one link of 4 km cost 318 hours where the same road in many cost 209. The first vehicle's wait lags far behind
  a growing queue. News now also has the time that the queue needs to pass a full exit.
- A ban belongs to its last link, so at first nobody saw one of three links coming, and all stood before its end. An existing test caught that.
