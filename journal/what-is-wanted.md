# How does a host keep its part in etcd when things break under it?

## The problem

Five bugs had one shape. Something was made or judged once, from a sign of it, and never looked at again: a folder at the agent's start, room from
free bytes, a member from its agent's heartbeat, the spread over zones from etcd's answering, and its sole use from one key's count.

## The choice

**What is wanted is tried when it is needed, by the act that will need it, and again for as long as it is.**

| what | how it is known | when |
|---|---|---|
| A member's folder | It is made for that member, and its files are looked for | At each start, and every second |
| Room | Files are made | At each start |
| That a member serves | It answers a read that needs a quorum | Five times a second during a drain |
| The spread | Only living voters count | At each declaration |
| Sole use of an etcd | Each revision is accounted for | Whenever one was not a write of the record |

## What was weighed

These were reasoned about, and not built.

| option | why not |
|---|---|
| Each heartbeat says whether the host's member serves | Every agent would pay for what only a drain needs, and a member that its own agent reaches may be shut off from the rest |
| Refuse a drain as soon as a member does not serve | In a rolling restart the last host's member is still joining, and an agent that is refused ends undrained |
| Let a member whose files are gone die by itself | It seems to serve until its next snapshot, and members take those at about the same write |
| Keep declared voters in the set of the dead that hosts pass on | That set only grows. After some deaths and returns it could hold a living majority, which an exchange would not wait for |
| Form a new etcd at every declaration | It costs the record, and so every unfinished run's GVT |
| Always keep a member's files in memory | 130 to 320 MiB on every voter |
