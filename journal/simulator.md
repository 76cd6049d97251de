# The deterministic simulator

## The problem

The protocols were written before any of them had run. Tests with real processes take seconds each, meet only the
interleavings that the machine happens to give, and cannot be replayed. We wanted a hundred thousand different
failures in a few minutes, each repeatable.

## What it is

`testing/simulator` runs the real `Agent`, `Worker`, `Chore` and kernel, and plays the processes around them. One calendar
orders everything, and one generator makes every choice.

| part | how it is played |
|---|---|
| links and channels | Ordered streams. A partition holds them up, and breaks them if it lasts. Workers of successive epochs share ports, and there is no greeting, so old frames reach new workers |
| a worker's clock | It moves on each time that the worker looks at it, at a rate that differs between machines |
| chores | In any order, with the result arriving later. A crash stops them after a few changes to the disk |
| disks | Unsynced files are cut short by a power cut, and deleted ones may come back. A disk can be full, corrupt, empty, or put back to an earlier day |
| the register | One linearizable value. A swap that timed out may land up to 3 s later. It can be formed afresh, empty |
| clients | Two readers ask random agents through `Agent::published`, the function that the HTTP API uses |
| the operator | Submits, cancels and resumes. At the end it adds machines, resumes, then recomputes, and gives up only if nothing is left |

The referee knows the oracle's whole run. At each swap of the record it compares the manifest with the oracle's prefix,
and counts the copies that would outlive a power cut. It also checks each deletion, each announced GVT, each answer to
a client, and the reason for each stop.

```sh
cargo run --release -p tidewarp-simulator -- --from 1 --seeds 100000   # prints how often each path was reached
cargo run --release -p tidewarp-simulator -- --replay 26447            # tells one seed's story
testing/planted-bugs/run.sh                                      # shows that it can fail
```

## Choices

**Our own calendar, not a library.** `turmoil` and `stateright` were not tried. The state machines own no socket or
task, so there is nothing for the first to intercept, and the second explores states, which a kernel has too many of.

**No hooks in the product.** Paths are counted from frames, messages, disks and the agents' own log lines. The price is
that rewording a log line can blind a counter, so the test of a thousand seeds demands that the main ones were reached.

**Faults aim at moments.** A fault waits for a cut, a manifest on the wire, a repair or a tile in transit. At first
most faults fell after the short runs had finished: only 20% of seeds ever loaded a checkpoint. Making a waiting fault
strike at the closing cut at the latest raised that to 30%, and faults during saving from 43% of seeds to 66%. Most
seeds draw from only two to five kinds of fault, so that the same kinds meet each other.

**Seeds are cheap.** A scenario has a few thousand events, and a seed takes about 14,000 steps and 17 ms.

**A stop must be true.** "Too few machines" and "no copy is left" are checked against the machines that no fault has
touched for 8 s. A run that could do without the victims must also save something every 40 s while the fault lasts.
That check was added late, and found bugs 15, 16 and 19 of [bugs-found.md](bugs-found.md).

## Wrong guesses

- **That a failing seed is a regression test.** It is only until the timing changes. With its bug put back, seed 26447
  passed after a few changes to the pacing. We went on keeping seeds for a long time all the same, and now
  [keep plans](kept-cases.md).
- **That the audit is enough to show a wrong GVT.** With that bug put back, a sweep of 120 plans aimed at it passed.
  Checking each announced GVT against the workers' reports made the same sweep fail.
- **That any planted bug would be caught.** A coordinator that takes in *reports* from an old epoch passed 40,000
  seeds. We think that is because each link is in order, so such reports come before the new epoch's first answer. An
  agent that takes in old *orders* is caught by the sixth seed.

## A second look at the checker

The checker was rewritten together with recovery, by the same author, and was then reviewed by someone else.

**It could not see the very bug that the rewrite was for.** It let a file be deleted if a checkpoint at least as far on had
ever been complete. But after etcd is lost, that checkpoint may be the one that is being deleted, from its last disk. A deletion
is now judged by what that machine's own agent has been told is saved (`world/removals.rs`). Planted as `tidy-by-epoch`.

**Any trouble on the coordinator's machine excused any stop**, and any fault at all excused "failed again and again". The first
now holds only if the sound machines could not go on either, or if etcd was failing, so that they could not say so. The second
holds only while some machine's workers keep dying. In return, a false stop counts only if it reaches the record or a client,
since a deposed coordinator may decide what it likes.

These checks are new:

- A confirmed submission, resumption or cancel is on `copies` disks, and a used id takes no other scenario.
- No agent denies a confirmed run, or lists the runs without it and without naming its holders as unheard, while a listed host has
  its manifest, reachable or not. A machine that is not listed, or whose disk was swapped after the census, counts only once it
  has been up for 8 s, since nothing could tell the cluster of it sooner.
- A checkpoint's pieces have their copies before its manifest is written anywhere.
- No epoch passes over a further checkpoint that its members hold whole, and no old stop comes back after a resumption.
- A fault is logged once, and a quarter of the seeds go on until the register has been left alone for 35 s.

A quarter of the seeds now have a machine fall behind or die, and then a blackout with old or empty disks and one slow boot. One
in a hundred begins with over 32 earlier runs, and one in a hundred has a city on many machines whose workers share cores, where
the default planner differs from the other.

## A third look at the checker

Someone who had written none of it read every check for what it lets pass. [bugs-found.md](bugs-found.md#after-the-last-excuses-were-taken-out)
has the bugs that the stricter checks then found.

| the checker allowed | it now demands |
|---|---|
| A run that was found finished could be confirmed with pieces lost | The same copies as for any other GVT |
| A confirmed command or deletion could count a copy that was lost at any time | A lost copy counts only if no inventory has been taken since, and its agent is still running or ended less than 8 s ago |
| A coordinator in trouble could stop a run falsely within 8 s of trouble with the register | No false stop |
| Such a coordinator could count living predecessors as lost | That they were lost |
| A machine counted as disturbed for 25 s more if its disk had been full or hung | The same 8 s as after any other fault |
| Memory counted as short above half of the least budget | Three quarters of the run's own budget |
| A deletion could be put off for ever in a calm cluster, for any reason | Only while the run may be on a host that was never heard |
| Nothing was asked of a refused deletion | No disk ever has a tombstone that no record has held, and a refused run loses no file |
| The stops of other runs than the watched one, and the copies behind their GVTs, were not judged | The same as of the watched run |

Three allowances stay, since no system could do without them. A copy that a fault took after the epoch's inventory still counts when a
checkpoint is published. A machine counts as well only 8 s after its last fault. And a coordinator that is in trouble may name the wrong
shortage, if the machines that are well could not have gone on either.

## Changes to the checks after a failure

Nearly every failure was fixed in the system. These were put down to the simulator.

- Faults of the rig itself: a destroyed machine got its old disk back; messages to a paused agent stayed held up after
  it was killed; two manifests with one stamp were taken for each other; a machine that had not yet started was slow to
  refuse a connection.
- A run that stops just after etcd was formed afresh may publish a manifest with one copy, and may blame the pieces of
  a manifest that was never published. It cannot know better.
- A run that has no room for its tiles, or whose workers die again and again on one machine, need not go on.
- A repair that is given up is not judged as a stop.
- A slow network was allowed to excuse a stall. That was wrong: it hid a real weakness in failure detection, so the
  excuse was taken out again and the system fixed (`9f88452`).
- The check of a confirmed cancel took a disk's latest manifest to be the one with the highest number, which after a lost record
  it need not be (seed 3,013,010). It now goes by the order in which epochs were recorded.
- The check of a new checkpoint's copies failed when a paused coordinator woke and wrote a manifest whose state a later checkpoint
  had rightly replaced (seeds 4,006,724 and 4,012,721). A copy whose deletion has passed its own check now counts.
- The checker took an epoch's members from the holders of its scenario, which are out of date if that is lost (seed 5,016,448).
  It now takes them from the broadcast that begins the epoch.
- A run that had lost every disk was submitted again, and refused after its first manifest had been written. The checker took that
  manifest for a survivor of the lost run, and objected to a 404 (`lost-run-is-submitted-again-in-vain`). A manifest of the present
  record now obliges an agent only once that record has entered the run or confirmed a command for it.
- The simulated operator counted refused submissions as refused resumptions, and so gave up without having tried one
  (`submission-is-refused-twice`). It now counts only resumptions.
- For cost, before the first campaign: every worker has the least memory budget, lock-step is drawn only where it needs
  at most 100 rounds for a typical delay, pacing is off only in short runs, and a fixed step is at most two typical
  delays. The reason is under "Seen, and not fixed" in [bugs-found.md](bugs-found.md).

A second reader went through these, and the history of the referee. All but two follow from the promises, and the slow network's excuse is
gone. The two:

- The excuse for workers that keep dying covers a limit of the system, not of the rig: the run could go on without that machine. The
  guarantees now list it as not covered.
- `e737366` was not in the list. It stopped excusing a fallen GVT for any empty disk, but began to excuse one whenever the last manifest was
  gone, even with destroyed machines, whose absence the cluster can see. That excuse now also needs a wiped disk. Seeds 2,000,001 to
  2,100,000 pass with it too, and `HistoryLost` is still 60.

## What it does not reach

Sockets, TLS, HTTP, the real etcd and its supervisors are not in it; the black-box check has those. Nor are clocks that
run at different rates, mixed builds, more than 32 runs, tables large enough for several parts in one checkpoint, or an
etcd that is restored from a backup.
