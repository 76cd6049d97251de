# A new queue at an arrow diverts through traffic

**Found by** a developer, who shortened the arrow of [the usual queue](usual-queue-at-an-arrow-diverts-through-traffic.md). 811 drivers whose own lanes were free went round.

**Cause.** A lane group's queue was in the news as its whole link's.

**Fix.** It is also there under each of its turns, and drivers go by their own.

**Test.** `drawn::days::nor_does_through_traffic_go_round_it_even_when_it_grows`, in the end-to-end tests.

**Cost.** Edition 5, and more bulletins for such links. A link that is not on a driver's route still counts with its worst group.
