# Works toll a bypass for the whole run

**This is open.** It is what the fix for [night works](night-works-put-a-toll-on-a-free-link.md) leaves, where the failed attempt is recorded.

**How it shows.** A piece of a toll road is closed for the end of a run. Trips that use only a link added past it pay the road's toll before that too.

**The cause.** A vehicle does not carry whether it has paid, so an added link must be part of a toll road for all of a run or none.

**The test** is among the known issues.
