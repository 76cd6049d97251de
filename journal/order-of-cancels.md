# The order of commands

## The problem

A command may be held up for any time, repeated under a later record, or known only to a disk that is heard late. It must still undo no later command.
Three designs have tried that. The first two each left wrong answers that independent testing found.

## The options

| option | finding |
|---|---|
| Stamps from the hybrid clock, up to `9ef12375` | After a power cut a coordinator may have neither the last stamp nor a right clock. An acknowledged cancel was undone in three ways |
| Write the clock to the disks before each answer | Old disks have old clocks. Not built |
| Dates: a record's lineage and revision, with an account of cancels for each lineage. `211d5a8e` has it | An idle record gives two commands one date, a cancel of an unlisted run had nowhere to go, and settings went with whichever stamp was later. Each mend added a comparison, until there were eight. Three bugs stayed open |
| A durable replicated log | With three hosts, one old disk and one late, etcd 3.4.23 gave "running" at two members and "cancelled" at the third, three times of three. `raft` 0.7.0 committed different entries under one index. Two histories must merge, which a log cannot do |
| **Each command has an id, and quotes the run's heads. Copies merge by union** | Built |

An earlier round had turned down a hash of the run's cancels, because a cancel could not tell a repeat from news, and an unlisted run has no hash. Ids answer the first, and "no heads" the second.

A model was checked first, in every state: 669,402 of them with three hosts, three commands and one old disk, and 177,145 with five hosts, two commands and two old disks.
A complete list always had every acknowledged command, and no earlier start undid a cancel. Each of these changes broke it, and each is now a planted bug.

| with one change | what broke | steps | planted bug |
|---|---|---:|---|
| Most disks pass for all | A command is lost | 9 | `take-most-disks-for-all` |
| A late disk is overwritten | A command is lost | 10 | `overwrite-a-late-disk` |
| One disk acknowledges | A command is lost | 9 | `confirm-from-one-disk` |
| No precondition | A cancel is undone | 7 | `obey-a-late-command`, `obey-a-late-cancel` |
| The longest history wins | A cancel is undone | 14 | `let-the-longest-history-win` |
| No random bits in an id | A resumption is undone | 12 | `draw-no-bits-for-an-id` |

## Where the code departs from the model

- **A cancel passes commands that restart nothing.** By the model's rule it would get 409 if the submission was saved, or settings changed, after its ticket was read. The first is what Ctrl-C
  does to `tidewarp run`, and the second is [an old bug](bugs/resumption-alone-refuses-a-cancel.md). So a head names up to eight earlier heads since which the run was not set going again.
- **A resumption is entered when it is accepted,** and carried out when its first manifest is saved. Until then its head bears the cancel that it is to lift. That orders two that wait,
  and lets a client cancel its own resumption with no race. One that fails changes no settings.
- **Settings have heads of their own.** If a cancel carried them along, one that was given on an old disk would bring back a hold that had been ended.
- **A late try of a submission gets 410, and not 409.** Released clients take that for a stop, which it is. Their `resume` first posts a resumption, so that lifts the call-off though it gets 404.
- **A finish leaves the settings that only tune work to the manifests.** They are about 300 bytes, and the record has the last 128 entries. The copies, the hold, the patience and the limit stay.

A first form let a resumption join, unentered, a job that was doing the same. Seed 2000000000152 showed it acknowledged on no disk. An earlier one with the same heads could also have undone it.
It also took a patch's base for current while the run's heads were, though settings change only when a resumption is carried out. Patches that came together lost a key in 8 runs of 20 on crowded cores.

## What it costs

- It is more lines, where fewer were expected. The frozen cancels, the item for a call-off and the departures above take more than the comparisons did.
- The superseded ids only grow, by eight bytes a command, so a run takes 10,000. To forget the oldest would let a very old disk bring back its cancel.
- A resumption that is given while the list is incomplete no longer lifts a cancel that only an unheard disk has. Dates could prove that order, and a ticket could not, until it was [given some bits of the lineage](bugs/known-k65-acknowledged-resumption-is-undone.md).
- A stale ticket passes for current once in four thousand million times.

## Earlier releases

Their cancels stay as one frozen field, with its old merge. What is in force there counts as one head, whose id is a hash of it. To convert them disk by disk would bring back cancels that were lifted.
They keep their bytes, so digests and positions still hold, and there is no second copy of `Entry`.

## Requests with no ticket

| option | finding |
|---|---|
| Require `after` | Complete, and the least code. But every script that posts a plain `resume`, as the reference allows, would get 400 |
| Redirect to a dated URL | Python's `urllib` follows no 307 for a POST, nor does `curl` by default |
| Refuse after a pause of the agent | Blind to a request that waits in the network |
| **Date it by its connection** | Built |

A client sends a request only after the agent's last answer on that connection, or its part of the TLS handshake. The agent notes the latest date that it knew then.
If no command of the run is newer, a new ticket is as good, and otherwise the answer is 503. That is a proof, and needs no timeout. It says nothing of how
long a client or a proxy that ends TLS sat on the request before sending it, and a client that repeats it gives a new command. Those need `after`, as they always did.

## Evidence

A test of the catalog draws 20,000 histories of held-up commands, lost records and late copies, and judges them by the true time. The simulator's checker goes by the true order of readings,
arrivals and answers (`testing/simulator/src/world/commands.rs`). A third of its seeds from 3,000,000,000,001 hold up, repeat and call off commands, among wrong clocks, lost records and old disks.
