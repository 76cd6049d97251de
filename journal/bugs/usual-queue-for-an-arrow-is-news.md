# The usual queue for an arrow is news

**Found by** a developer, who tried other usual days after [the redesign](../today-less-usual.md). With no project, 55 drivers left a road whose turning lane has a queue every day.

**Cause.** One lane group's wait was set against the link's usual mean over all its groups.

**Fix.** The mean over the groups decides whether a link is news.

**Test.** `drawn::days::nor_is_the_usual_queue_for_an_arrow`, in the end-to-end tests.

**Cost.** Edition 5. A new queue in a small group becomes news later. It is then still heard of as the whole link's.
