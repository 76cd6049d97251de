# How can a copy be freed without trusting a clock?

## The problem

A surplus copy went on [a proof that was good for one second](mending.md#a-proof-expires). Review of that design found four holes.

- The clock was read before a deletion, which an object store may delay for 30 s, and it does not count a suspension. A machine could wake with the last copy, and remove it.
- A proof that had expired was renewed by a listing. So a good copy could go in favour of one that had decayed, and one lost holder then left none.
- A holder that always needed over a second never let a copy go.
- A deletion that failed was reported as done.

We had argued that no protocol can close that second, since the last step can always be paused. That is true of any last step, but the deletion need not be the last.

## The options

These were weighed by reading, and the last was built.

| option | why not |
|---|---|
| A clock that counts suspension, and a life that follows the holder's pace | A paused virtual machine has no such clock, and the deletion can still be slow |
| Holders promise not to free their own | They do so already. No promise keeps a disk from dying |
| Rename the file, prove again, and then delete it | The deletion is still last, and can be slow. `salvage`, adoption and earlier releases would need to know the new name, and in an object store a rename is a copy |
| **Read the piece into memory, delete it, prove again, and write it back unless that succeeds** | Built |

## The choice

A removal stands only if every holder reads its copy from the device *after* the deletion has returned. So there is a moment after each removal at which the piece has all its copies.
Whatever is lost later is lost after the removal in fact, and not only in effect. The last step is to drop some memory, which no disk or store can delay, and which changes no file.

The machine takes up to 32 pieces or 4 MB at a time, so the holders' readings are short and recent. Whatever ends the errand before the second proof puts them back: a refusal, a broken link, four seconds of silence,
an epoch or another order. That is done in one place, and an inventory waits for it.

Memory does not outlive the process. So the first proof stays, and the clock stays as a filter that keeps removals which would have to be undone rare. It asks whether this machine has stood still, so a holder may take as long as it needs.
At first that let a quick holder's proof grow as old as the slowest holder made it. A proof that has waited for over a second, and for longer than it took, is now asked for again.

## What remains

- **The agent dies between a deletion and its undoing, or its disk refuses the write.** The piece is then short only if a holder was also lost since its first proof. With two copies, to lose the piece takes both holders and that third fault.
  Some such window must remain. The bytes are somewhere durable until some step, that step can be paused, and the process can die just after it.
  To rename the file, prove again and then delete it would only move the window: a machine that is paused before that deletion sees the same whether or not the holders have died meanwhile, and once it has deleted and died, nothing can put the file back.
  The present design needs that same pause, that same loss and that same death. So no fix is possible but to free nothing, and the bound on a proof's age keeps the window short.
- **An object store carries out a deletion after the agent has given up on it.** The agent counts that as failed, and deletes and proves again. If the machine has been made a holder meanwhile, this is a file that vanishes under a living agent, which a scrub finds within 10 s.

## Whether the checks can fail

The simulator judges each removal by its disks. If too few others have the piece at that moment, the machine owes it until they have been seen with it, or it is back. A script can stop a paused agent's clock.

| planted bug | caught by |
|---|---|
| `never-put-a-piece-back`, `confirm-a-removal-unasked`, `confirm-a-removal-without-reading` | `sim::freeing` |
| `free-on-a-stale-proof` | `no_copy_is_freed_on_a_proof_that_has_outlasted_a_pause_and_a_holder` |
| `tidy-the-last-manifest` | `a_zones_last_copies_keep_their_manifest` |

## What it costs

Each holder reads a freed piece twice, and the machine that frees it reads it once. Before, each holder read it once. A piece that cannot be read into memory or the spool is not freed.

Nobody waits for a witness to write a manifest. One that heard of the save first used to tidy at once, and so kept the manifest before for 4 s, since no piece may be left without one.
Its tidying now waits for its write: see `a_witness_tidies_only_once_it_has_written_the_manifest_that_is_saved`.
