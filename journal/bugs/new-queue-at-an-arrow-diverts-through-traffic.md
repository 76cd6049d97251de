# A new queue at an arrow diverts through traffic

**Who found it.** A developer, who shortened the arrow of [the usual queue](usual-queue-at-an-arrow-diverts-through-traffic.md).

**How it showed.** 811 drivers whose own lanes were free went round.

**The cause.** A lane group's queue is in the news as its whole link's.

**The fix.** [Each route is charged its own turn's news](../like-against-like.md). A first try was built, and undone when independent testing found two worse bugs in it. In
`detour-by-a-jammed-arrow-seems-free`, every route through a link was charged the news of the driver's present turn, and a day took 1,247 hours for
263. In `news-of-turns-crowds-out-other-queues`, each queue took four of a desk's 1,024 bulletins.

**The test.** `a_new_queue_at_an_arrow_sends_no_through_traffic_round`, in the end-to-end tests.

**The cost.** None.
