# Fuzzing the decoders

`testing/fuzz` has 17 targets: agents' messages, a whole agent, a worker's assignment, orders and notices, supervisors' reports, the record,
submissions, frames, tiles, state pieces, manifests, file names, row blocks, Parquet parts, scenarios, and the files of the
three import formats. A target fails on a panic, on memory past its limit (1 to 256 MiB), or when what it accepted does not
survive the next step: a message must encode again, a tile must move again, a scenario must run its first events. HTTP is
attacked through real agents, in `crates/cli/tests/cluster/intruders.rs`.

## Choices

- **One list of targets, two drivers.** A seeded mutator runs in `cargo test`; `scripts/fuzz.sh` runs libFuzzer, which works
  on stable Rust with coverage passes and no sanitiser. Both are worth having: each found a bug that the other had missed.
- **Damage first, then seal.** Tiles are compressed and manifests checksummed after the mutation, or nothing would get past
  the first check.
- **Samples for messages are zeros.** Postcard reads zeros as a valid value of nearly any type, so no sample has to follow
  the protocol as it changes. From them libFuzzer went from 636 to 3,868 edges of the agents' messages in a minute.
- **A whole agent is fuzzed by replay.** A message that decodes does harm only in the right state. So the simulator records all
  that an agent is given in a run with a recovery, and the target replays that with one real message damaged, and 300 steps more.
- At first 92 to 95% of mutated messages were accepted, which I took for depth. They were breeding tails of junk that the
  decoder never reads. With half of the rounds starting from the samples again, 64% are.

## Counts

| run | inputs |
|---|---|
| Every `cargo test` | 428,500 mutants, and 1,500 HTTP requests |
| libFuzzer, all targets for 60 s, before the fixes | 8.5 million |
| libFuzzer after them, for 240 s: tiles, frames, row blocks, Parquet, scenarios, import | 11.9 million, no finding |
| HTTP with the token, once | 9,000 requests; no panic and no 5xx, and the run ended with the oracle's rows |

Two planted bugs, a missing check of a tile's claimed size and of a block's row count, were each caught by `cargo test`.

## Findings

| found by | what | cause, and fix |
|---|---|---|
| libFuzzer | A moved tile's history could panic the worker that adopted it | Its visits' positions were trusted. They are now checked to rise, within the log and the journal |
| Mutator | A TNTP file of 458 bytes took 323 MB | Each declared zone became a node, up to a million. Zones beyond what the links make plausible are now not made |
| Mutator | The Parquet library overflows on a damaged page | Already caught, and reported as a damaged file |
| Mutator | A table that asks for 16 million trips took 3.2 GB | No bug: that is what it asks for. The target now scales volumes down |
| Idle connections | etcd's client port held every stranger for as long as we watched | See [coordination.md](coordination.md) |

Under 1,100 unfinished handshakes at each of five doors, and endless requests and records, the agent's peak memory grew by
47 MiB, etcd's by 32 and the worker's by 2, and the run finished in the epoch that it began in.

## Not covered

- Machines trust each other. A message that is well formed and false, such as an owner that does not exist, is decoded here
  but not acted on. The same goes for running a forged tile.
- A valid scenario may ask for any amount of work. The target runs only one tile of those that are small enough.
- The Arrow stream and the JSON that clients read from agents are not fuzzed.
