# The client

**The problem.** The night ends when the client has every row, so its last moments count in full. It must also never skip
or repeat a row when an agent is lost, and never hang.

## Copy parts, and do not read streams

Agents offer both. The client uses only the manifest and the parts, even for `follow`. A position is then a part's number, and a part
is checked against its hash, so changing agents needs no logic at all. The agents do no decoding for it. The price is that
`follow --from` fetches the whole of the part that holds its first row.

Up to 48 parts of a table are fetched and synced at once, under hidden names, and then renamed in order. Someone who reads the
folder meanwhile sees a prefix.

## Ask a second agent, and keep waiting for the first

A destroyed or frozen machine refuses nothing, so only time shows it. With one timeout for each agent we had to choose between a
short one, which fails on a machine that is only busy, and a long one, which adds to the night after every loss. So a question
that is half a second late goes to the next agent as well, and the first answer wins. The cost is that a command can arrive twice,
which the API allows. The timeouts were not built, so this is reasoning and not a measurement.

Patience is counted in steps that are capped, and not by the clock. A client that was itself paused for an hour does not wake up
to declare the cluster lost.

## No process outlives a local run

A signal handler cannot cover SIGKILL, so agents ask the system to kill them when their parent dies, and workers do the same.
That signal follows the parent's *thread*, which is why each agent is started by a thread that stays with it. The command also
adopts orphaned workers, so that after an orderly end it can wait until they are really gone.

## What the tests found

- A `resume` that the cluster turned down for a lost piece left the previous summary, which said that nothing was missing from
  the folder. It now copies what can be had and lists the rest.
- The same small PHOLD run took anything from 2 s to 47 s. The step controller acted every 40 ms, even while GVT stood still, and
  kept shrinking the step for waste that had been executed under the old one, down to one tick. Our first cure, to stop shrinking
  while older work was still ahead of GVT, gave no clear gain (2.6 to 11.6 s, in a trial where the fault did not show without it).
  Judging a step only once GVT has moved, with a floor of eight events a step, gave 4.4 to 8.9 s against 5.1 to 47 s, in twelve
  runs each side by side. That trial was not landed: its two ideas went into the controller's redesign.

## Runaway speculation, shown and prevented

`crates/cli/tests/end_to_end/pacing.rs` gives one of four workers all the slow LPs, with a budget of 32 MiB. This is the
largest peak resident memory among the other three, in MiB.

| after | 1 s | 2 s | 3 s |
|---|---|---|---|
| `--pacing off` | 633 | 1,171 | 1,522 |
| The budget alone (`--step 10000000 --lead 1000`) | 28 | 30 | 30 |
| All three limits, as by default | 16 | 16 | 16 |

The first version of that test had no end in reach and relied on being killed in time. At that rate a late kill takes gigabytes, so it
now ends early by itself.
