# How do the trips between zones find their routes, with tolls or without?

## The problem

Chicago Regional has 1.3 million trips among 1,790 zones. With eight times its storage, a replanning took 48 core-seconds without its tolls, and 400 with them.
Trips that left one origin within five or fifteen minutes shared a search to every intersection, which is about 15,000 searches. With tolls each kept up to eight ways to a vertex, in a hash map.

## The choice

**One tree for each destination, class and two hours.** It has the cost from every vertex at 40 moments, five minutes apart, side by side in the lanes of vectors. A trip then needs no search: it takes the exit that is cheapest by
its own clock and the tree beyond. Since the cost is known for each moment of arrival, tolls need no second label. Bans and turn penalties are in the vertices, as in any search.
The route is timed exactly as it is followed, so it is always lawful, and is proposed only if it pays. The gap is still found by exact searches.

A destination needs the trips of all origins. Each machine sorts the plans by destination once, on its shelf, and the destinations write proposals into tables of their own. So nothing is sent, and nothing is rolled back.

Trees are not used with signal plans, whose cycles are shorter than the five minutes. Those networks, and destinations with few trips, keep the searches that an origin shares.

**The search with tolls** now keeps its ways in one array, and drops a beaten way before it enters the heap. It finds the same routes as before.
