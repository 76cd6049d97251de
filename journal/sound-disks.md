# When does a disk count as holding a copy?

## The problem

A copy counted until a read of that very file had failed. A disk that [hung](bugs/hung-disk-still-counts-as-a-copy.md) failed no read, and one that
[failed them all](bugs/copies-go-back-to-a-disk-that-cannot-be-read.md) was given the same files again.

## The choice

**A disk counts only while it passes a timed write and read.** Its agent writes a small file and reads it back every 100 s, within 5 s of a failed
read, and when a scrub has taken 10 s. While that hangs, or gives back something else, the agent claims no copies and takes none. The coordinator
needs no new rule, since it sees a machine that has lost its files.

## What was weighed

| option | why not |
|---|---|
| Read back every piece | It doubles a store's traffic. Only a piece that replaces a bad one is read back |
| Test at every scrub | Ten times the requests to an idle store, and a scrub's own listing shows a hang as soon |
| Take any failed read for a fault | One bad sector would have the whole disk copied |
| Withdraw the copies of a full or read-only disk | They can be read, and copying them would fill the other disks |

A read that follows a write may come from the kernel's cache, so decay on the medium is still left to the scrub.
