# Night works put a toll on a free link

**Who found it.** Independent testing of [the fix for timed works](toll-roads-bypass-of-timed-works-charges-twice.md), which caused it.

**How it showed.** A project adds a link past a toll road's piece, and closes that piece for an hour at night. The added link then charged the road's toll in the morning too.

**The cause.** Works at any hour made an added link part of the road.

**The fix.** Works outside the run's hours change nothing. Those within them make the link part of the road for the whole run.

**What failed.** A first fix made it part of the road only while the works lasted. But a toll knows only the link before it, and not who has paid, so
[some paid twice](queue-on-a-bypass-pays-twice-after-works.md) and [some not at all](joiners-ride-free-around-a-toll-roads-works.md). It was undone.

**The test.** `toll_roads::a_bypass_of_works_is_part_of_a_toll_road_only_if_they_fall_within_the_run`.

**What is left.** In a run that includes the works, a trip that uses only the added link pays at any hour. That is [a known issue](works-toll-a-bypass-for-the-whole-run.md).
