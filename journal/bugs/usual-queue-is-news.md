# A usual queue is news

**Found by** a developer. With no project and everyone informed, 7 of Anaheim's 104,694 trips divert, and the day is 0.1 hours shorter. Of 24 drawn merges with a detour, 5 have diversions.
The worst has 30, and takes 223 hours for 231.

**Cause.** News is what one more vehicle would probably wait at this moment. It is set against the study's means over five minutes, which it can pass by over a minute in a long queue.

| Tried | Anaheim | that merge |
|---|---|---|
| **As it is** | 7 | 30 |
| The greatest mean of one more bin on each side | 7 | 30 |
| A quarter of the usual delay is no news | 4 | 0 |

Neither ends it, and the second would hide a real five minutes on top of a usual twenty. So neither was kept.

**Fix.** [Like is set against like](../like-against-like.md).

**Test.** `a_usual_queue_is_no_news_in_the_whole_or_in_a_sample`.
