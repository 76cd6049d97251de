# A new queue at an arrow diverts through traffic

**Who found it.** A developer, who shortened the arrow of [the usual queue](usual-queue-at-an-arrow-diverts-through-traffic.md).

**How it showed.** 811 drivers whose own lanes were free went round.

**The cause.** A lane group's queue is in the news as its whole link's.

**The fix.** It is open. News for each turn was built, and undone when independent testing found two worse bugs in it. In
`detour-by-a-jammed-arrow-seems-free`, every route through a link was charged the news of the driver's present turn, and a day took 1,247 hours for
263. In `news-of-turns-crowds-out-other-queues`, each queue took four of a desk's 1,024 bulletins. A cure must charge each route its own turn, from
one bulletin for each group.

**The test.** `drawn::days::nor_should_it_when_that_queue_grows`, in the end-to-end tests, is expected to fail.

**The cost.** None.
