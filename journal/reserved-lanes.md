# Reserved lanes and segments

## The problem

A link was one queue, so 1,800 lone drivers used a car-pool lane and cleared in one hour where they should take two. A segment's speed, uses, toll and
lanes were ignored, and what was read of segments had been written from memory of the specification. A whole link's capacity in `link_tod.csv` was
divided by the link's usual lanes and multiplied by those that `lane_tod.csv` left, so a stated 400 an hour became 200.

## Options

| Option | Why, or why not |
|---|---|
| A queue for each class inside the model's link | It changes the handler's hot path and its state, for every network. Routes and link times would need a class too |
| Cutting a link at its segments' ends | The most faithful to storage. But volumes under one id would be counted once for each piece, and counts, incidents and projects take an id to be one road |
| **A parallel link for each set of classes, under the same id** | Chosen. The model, the router and the file format stay as they are. A two-way link already shares its id, so counts add the parts up |
| Keeping a part-time lane as a second link, open to all off the peak | Rejected on paper: off the peak, traffic would be split by route choice and not pooled in one queue. The lane goes back to the general link, and the parallel one is banned meanwhile |

The old code overlaid a timeline for each figure, and each new table had to know how the others had scaled things: that was the double scaling.
Now the day is cut at every change, the lanes across the road are listed for each spell and stretch, and the queues follow from those lists.

A segment that only repeats its link's figure inherits it. Lima's segments copy their links' capacities, and many cover the whole link, so taken
literally they would cancel every row of `link_tod.csv`.

## Checked

Lima, Arlington, Cambridge and the freeway interchange of the specification's examples compile to the same bytes as before: they have only turn pockets.
No public network that was at hand has a reserved lane with demand for it, so those rules are tested against calculations by hand only.
