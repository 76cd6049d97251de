# A client's limits count only time without progress

**The problem.** The client had a fixed second for an answer to stand still, and an assumed 2 MB/s for uploads. On a link of a few Mbit/s it threw away
what it had nearly received, sent submissions five times over, and called intact parts lost.

**Options.** Only the last was built.

| option | why not |
|---|---|
| Longer fixed limits | Any limit fails on a slower link, and a frozen agent would cost that long on a fast one |
| Fewer downloads at once, by a window that follows the link's speed | A missing piece would hold a place for its whole search, so a stop would take minutes |
| An upload's progress, by the bytes that the socket takes | Buffers and proxies take megabytes at once, so the upload seems to stand still while it moves |
| Deadlines that progress puts off | Chosen |

**The choice.** `Headway` notes when something last moved. A download is late only once it and the other downloads stand still, and it is kept while a
second agent is asked. An upload moves as long as its agent answers, since that agent refuses one which is slower than it allows.

**That was not enough.** The trials had used a proxy, which never drops a packet. Behind a real queue of 300 kbit/s, over a hundred downloads at once
left no room for a new connection, and intact parts were again called missing. Excusing such connections while others moved was built first, and the run
still stopped after 77 s. So the window was built after all. Its first version doubled whenever no download had moved for a second, and failed too:
a body shows progress only in records of 16 kB. Now a search gives up its place at its first failure, which answers the objection above.
