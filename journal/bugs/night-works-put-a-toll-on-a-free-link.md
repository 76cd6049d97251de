# Night works put a toll on a free link

**This is open.** Independent testing of [the fix for timed works](toll-roads-bypass-of-timed-works-charges-twice.md) found it, and that fix caused it.

**How it shows.** A project adds a link past a toll road's piece, and closes that piece for an hour at night. The added link then charges the road's toll in the morning too.

**The cause.** An added link is part of a toll road all day or not at all. The fix was kept, since a bypass of works is the likelier project, and its error was larger.

**The test** is among the known issues.
