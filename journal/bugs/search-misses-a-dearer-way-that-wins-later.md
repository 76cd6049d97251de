# The search misses a dearer way that wins later

**Found by** an audit of the documented limits. With one label for each vertex, a tolled and sooner way was dropped although it would miss a queue.

**Cause.** Cost alone does not order the ways to a vertex once times change through the day.

**Fix.** In a study with tolls, a vertex keeps up to eight ways of which none is beaten in both time and tolls. A route that gains by being slow, until a toll or a ban ends, can still be missed: the best of those drives in circles.

**Test.** `a_dearer_way_is_found_if_it_wins_later` in the router's tests tries every route of drawn networks, and demands that the older search misses some.

**Cost.** A search on a network with tolls settles up to eight times as many labels. That was not timed on a large one.
