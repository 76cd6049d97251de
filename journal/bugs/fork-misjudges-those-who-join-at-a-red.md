# A fork misjudged those who join its way during a red

**Who found it.** The project's own drawn forks.

**How it showed.** The gap stayed at 5.85%. The fork undid each of the desk's switches.

**The cause.** A clock put whoever joined behind all that the fork had sent, even those that still stood at the red. The newcomer was really long gone when they came.

**The fix.** On a way with lights, each link's clock keeps the last break in its traffic. One who joins in time uses that, and delays the rest only by what does not fit.
The gap is 0.09% with the true moment of joining, which is used. It was 0.16% with the moment of the news, and 0.42% with that at which the fork's next vehicle could be there.

**The test.** `drawn::true_gaps::so_has_one_whose_narrow_way_is_joined_during_its_reds`.

**The cost.** 16 bytes for each link of such a fork's ways.
