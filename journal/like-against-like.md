# News is set against the same survey of a usual day

**The problem.** Five bugs were open about what informed drivers hear. A usual queue was news, in the whole and far more in a sample. A queue at an arrow was its
whole link's. Those who waited at an origin heard nothing. A desk forgot all but 1,024 bulletins. And a crowd drove into a road that had 2% of its capacity.

## What is usual

A survey estimates what one more vehicle would wait at this moment. It was set against the study's means over five minutes, which are another quantity.

| option | diversions with no surprise | |
|---|---|---|
| The study's means, as it was | 30 at one merge; 2.4% of the trips of Anaheim at 2% | |
| Wider bins, or a quarter of the usual delay | 30, and 0 | [Tried earlier](bugs/usual-queue-is-news.md). The second hides five real minutes on top of twenty |
| Every loading of a study records surveys | Not built | All studies would pay for what few days use, and older studies would have none |
| **The usual day is driven first, and surveyed by the same code** | 0 and 0 | A day with informed drivers costs one more run, in which nobody searches for a route |

The two days are the same until the surprise touches them, so nothing can be news before that. A day with no surprise is its own usual day. The tests therefore put a
surprise on an unconnected road, and demand the very hours of a day with nobody informed. A bulletin now has the excess over the usual survey, and drivers add that to the
study's delay. So whatever a survey overstates on both days cancels.

## Whose queue it is

[An earlier try](bugs/new-queue-at-an-arrow-diverts-through-traffic.md) charged every route the news of the driver's present turn, and overfilled the desks. Now a bulletin names
its turn and classes, and the router's `Clock` asks for each turn of the route that it is pricing. One who already stands in a queue is charged only the part that is ahead.
The trips that wait at an origin are one more queue of their first link.

A desk keeps its bulletins in its LP's queues, which grow as they are needed. Cells for every link that it could hear of would take 3 MB at each desk of the main job's city.

## The crowd

The report of that bug said that drivers in a queue never looked again. That was a wrong guess: they did. The queue cleared after half an hour, its news lapsed, and 36 drivers
went in during the 70 s before it was news again.

| option | |
|---|---|
| Quicker news | The lag to a desk and back is 45 s, or 30 drivers |
| A narrowed link keeps its worst figure | A road with half its capacity would stand empty for good |
| Desks count the drivers whom they send | Each driver asks several times, and at several desks |
| **It keeps the most delay that it has built up between two surveys** | That is what those who act on stale news would meet. It is 14 minutes at 2%, and 20 s at half the capacity |

It is kept in vehicles, so it follows the capacity in force. The cost is that nobody uses the 2% that is left. A narrow link that is no surprise can still draw such crowds from a detour.

That was measured later, with a crash on a main road of 2,400 an hour and everybody informed. A short cut that passes 36 an hour drew 90 drivers before its first news, and the day took 798 hours, for 687 with no short cut.
One that passes 300 drew 95 each time that it had cleared, and the day took 722. Keeping the worst delay of every link would stop only the later crowds, so it was not built.
