# Idle strangers shut the live page

**Found by** independent testing of the guards, under stress and bad input.

**How it showed.** Beside 200 silent connections, the page of `watch` gave no answer in 15 s.

**The cause.** With 64 connections open it stopped accepting, and each could stay for 20 s.

**The fix.** The page uses the same `Unauthenticated` as an agent's port, which closes the oldest connection that has shown no token.

**The test.** `silent_strangers_do_not_shut_the_live_page`, which timed out without the fix.

**The cost.** None.
