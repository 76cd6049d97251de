# An evening toll diverts the morning

**Found by** independent testing of the traffic model. On Anaheim a toll that nobody paid made 5,187 diversions, against 22.

**Cause.** A link counted as dearer whatever the hours and classes of its new rule, and any faster route was then taken.

**Fix.** A route is costed on today's roads and on the usual ones, for this driver at this hour. See [the design](../today-less-usual.md).

**Test.** `drawn::days::a_day_depends_on_its_surprise_alone_however_that_is_given`, in the end-to-end tests.

**Cost.** Edition 5, and a second graph of the roads on each machine.
