# How is an adoption made all or nothing?

## The problem

`adopt` linked pieces in one round and manifests in a second, and handed the old catalog's entries to the agent in memory. A drain had its own comparison of the folders.

- Machines that restarted between the rounds lacked no piece, so their drain saw nothing to adopt. After their erasure 264 of 264 saved parts were on no disk.
- Machines that restarted just after the second round had manifests and no entries. Their cancelled runs went on, and a repeat took no entry for a run that was listed.
- A request during `adopt` could see the entry of one disk, which called a finished run stopped.
- The drain's comparison was made only at the start, so it [awaited adoptions that had nothing to take](bugs/drain-awaits-an-adoption-that-has-nothing-to-take.md). To repeat it [lost data](bugs/drain-lets-go-in-the-middle-of-an-adoption.md).

## The choice

**One step on one machine makes a run visible, and all that it needs is in place before.**

1. Every machine links its pieces, and says what its old folder knows. One with no file of a run may know of its cancel.
2. The coordinator merges that into one entry. The machine with the furthest manifest writes a note, the entry and the manifests, and removes the note. The entry is the point of no return:
   an agent that finds the note links the manifests of the runs that its catalog has, before it reads its disk.
3. The other machines do the same, which only adds copies.

**The drain has no judgement of its own.** Every run in another folder counts, until the coordinator says what `adopt` would: that it is here already, or deleted. A draining machine keeps asking.

| option | why not |
|---|---|
| Count a run until the home has its entry | A namesake with further work has an entry before its manifests are linked |
| Write the entry before the manifests, with no note | A crash between them lists a run whose manifest is lost |
| Let every machine take its manifests at once | The first to do so may have only an old checkpoint |
| Merge the old cancels on every `adopt` | The run goes on until somebody repeats the command, and a later resumption would be undone |
| Hide linked manifests until the entry comes | Every reader of the disk would need the exception |

These were weighed by reading.

## What shows it

`saved/crash_tests.rs` draws disks for three machines, cuts the power at every write of an adoption, and again at every write of the next start. `testing/operations/test_adoption.py` does so with
real agents, and then drains and erases the machines.

## What it costs

A third round of requests, and two more small writes on each machine for every 400 runs. While a machine with such folders drains, the coordinator asks all machines about theirs, for a fifth of the time at most.
