# A local agent follows a link that is put in while it runs

**Who found it.** The developer who mended [the same for commands](link-put-in-meanwhile-redirects-writes.md).

**How it showed.** With `machines/0/saved` swapped for a symbolic link, the agent wrote 7 files where that led. It takes someone who can write to the
results folder.

**The cause.** Agents reach their files by paths, as the command does when it makes their credentials and logs.

**The fix.** None: it is open. A cluster's agent shares that code, and its operator may well make `saved` a link, or remove it while the agent runs.
So a local one needs a disk of another kind.

**The test.** `testing/known-bugs/clients/local-agent-follows-a-link-put-in-while-it-runs/repro`, which is expected to fail.

**The cost.** None.
