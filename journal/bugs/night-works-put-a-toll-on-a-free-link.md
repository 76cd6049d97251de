# Night works put a toll on a free link

**Who found it.** Independent testing of [the fix for timed works](toll-roads-bypass-of-timed-works-charges-twice.md), which caused it.

**How it showed.** A project adds a link past a toll road's piece, and closes that piece for an hour at night. The added link then charged the road's toll in the morning too.

**The cause.** An added link was part of a toll road all day or not at all.

**The fix.** It is part of the road only while it passes a closed piece. At other hours it is free, and whoever comes off it onto the road pays.

**The test.** `toll_roads::a_bypass_of_works_is_part_of_a_toll_road_only_while_they_last`.

**The cost.** A toll knows only the link before it, and not who has paid. So that nobody on the bypass pays twice when the works end, the next piece waives its charge for as long as a full bypass, as added, needs to empty.
Whoever joins by the bypass in those minutes, or just before the works, rides free. One who is held up on it for longer still pays again.
