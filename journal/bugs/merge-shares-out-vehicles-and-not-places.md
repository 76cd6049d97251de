# A merge shared out vehicles, and not places

**How it showed.** Two equal roads queued for one link. Trucks of size 3 took 921 places an hour and cars 280, for 600 each.

**The cause.** There were two. A vehicle's turn was one headway, whatever its size. With that mended it was still 738 and 464: a truck's places came back in a bunch with those of
the car before it, and the trucks took them out of turn while the next car waited out its headway.

**The fix.** From edition 6 a turn is a headway for each place that the vehicle takes, at origins too, and a long vehicle frees its places a headway apart. A small one that takes no place needs no turn.
Shares are then within 4 points of the capacities', for sizes from 0.5 to 3.

**The test.** `a_merge_shares_out_places_whatever_the_size_of_those_who_take_them`.
