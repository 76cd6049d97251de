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
