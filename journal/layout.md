# The layout of the crates

## The problem

At 49da2ab there were twenty crates in one folder, with no cycles. But a reading of their manifests found five dependencies
that pointed the wrong way. The worst was that the `tidewarp` library linked road traffic, so the parcels example had an
`import` command for road networks, and compiled an XML reader and a router that it could never use.

## Each wrong dependency

| dependency | why it was there | what we did | what we did not do |
|---|---|---|---|
| The kernel on the balancer | Three small types | Moved them to `model` | |
| Checkpoints on the balancer | A manifest holds the settings, which name the balancer's choices | A crate `settings`, below both | Put the choices in `checkpoint`. The balancer would then link Parquet |
| The client on the protocols, and so on the kernel | The overview and the timeline's rows | A crate `telemetry` in the engine, which `api` re-exports | Put them in `api`. The coordinator makes them, and the engine may not depend on the cluster's crates |
| Agents and the command line on the register, for one function about child processes | The register was its first user | A crate `process` | Put it in `node`. The register needs it too, and `node` depends on the register |
| The library on road traffic | The binary was in the same crate | A crate `cli` for the binary, and hooks | A Cargo feature. It would hide traffic, but give no other model a way to add a command or a report |

Our first guess was that one new crate, `api`, could hold everything that the client shares with agents. It could not, for
the reason in the third row. The timeline's row had been defined twice, with a conversion between the two, for that same reason.

`crates/cli/tests/layers.rs` reads `cargo metadata` and fails if any of these comes back.

## Hooks

Hooks are a trait apart from `Model`, so that the model API needs neither `clap` nor the results folder, and the kernel
can depend on it alone. A program's own subcommands are an enum that `clap` flattens into the library's, so they share one
`--help` and one set of exit codes.

The report was split where its data is: the timeline and the summary exist for every model, and only the section above them
reads a model's tables.

## A second place for pieces

`PieceStore` was written against `Disk`, whose `sync` and `rename` an object store does not have. It now uses `Storage`, with
put, get, list and delete. `Disk` stays beneath that, because the simulator must be able to lose a write that was not synced.
`Bucket` implements `Storage` with the `object_store` crate.

Each agent has a folder of its own in the store. One shared folder would halve the bytes stored, but holders, repair and the
deletion of old checkpoints all assume that a copy has one owner, so that would be a new protocol. We did not build it, and
have not measured a run against a real store.

## Names

Many types had been named by metaphor. They are now named for what they do, and [the glossary](../docs/glossary.md) gives each
term one meaning. Older entries of this journal keep the old names. Among them are these:

| then | now |
|---|---|
| Terrain | `TileConstants` |
| Agenda | `DueEvents` |
| Shelf, stamp | `PieceStore`, `CheckpointId` |
| A repair, within a worker | A correction. A repair now means only the copying of lost pieces |
| Chore | `BlockingTask` |
| Council | `VoterSet` |
| Blow, referee | `PlannedFault`, `Checker` |
| "On paper" | Under the balancer's cost model |
| The crates `oracle`, `store`, `security`, `coordination`, `pages` and `sim` | `sequential`, `checkpoint`, `credentials`, `register`, `web` and `simulator` |
