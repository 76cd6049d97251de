# Night works put a toll on a free link

**This is open.** Independent testing of [the fix for timed works](toll-roads-bypass-of-timed-works-charges-twice.md) found it, and that fix caused it.

**How it shows.** A project adds a link past a toll road's piece, and closes that piece for an hour in the evening. The added link then charges the road's toll in the morning too.

**The cause.** A vehicle does not carry whether it has paid, so an added link is part of a toll road for all of a run or none. Only works that end before the run are passed over.

**What failed.** Both of these were undone.
- Making it part of the road only while the works last: [some paid twice](queue-on-a-bypass-pays-twice-after-works.md), and [some not at all](joiners-ride-free-around-a-toll-roads-works.md).
- Passing over works after the scenario's end: [late trips paid twice](late-trips-pay-twice-around-works.md).

**The test** is among the known issues.
