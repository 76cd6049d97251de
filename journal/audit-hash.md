# What may rest on a hash of an event?

## The problem

A moved tile took equal fingerprints for equal events, and the audit summed the same fingerprints. So [a finished run was wrong](bugs/moved-tile-swaps-events-and-the-run-is-silently-wrong.md), and nothing said so.
We had taken 64 bits to mean a chance of one in 2^64. But the fingerprint multiplies an event's words by each other, and its keys were the first outputs of `mix`, which the guide tells modellers to use.

**The rule now:** what an LP is given is decided by bytes alone. A hash may only raise an alarm, and the audit's must be one in which no word can hide another.

## The script of a moving tile

| option | finding |
|---|---|
| Match by a better hash | Not built. It costs nothing more, but the audit would again share its blind spots with the thing that it checks |
| Send every event whole | Not built. [By our count](migration.md) the script is then five times as long |
| Keep the first event that each one sent in the history | Not built. It adds 56 bytes to every entry, for the few tiles that move |
| **Run the script again before sending it, and compare bytes** | Chosen. It also names the first of several events that one call sent, which a sum could not |

`move_cost scenarios/small.toml end=08:00 city.intersections=65536 demand.trips=1000000`, twice each in turn, in the development build on one core of a crowded EPYC:

| GVT lags by, steps | kB sent before | now | us to encode before | now | us to decode before | now |
|---|---|---|---|---|---|---|
| 0 | 72 | 72 | 259, 253 | 266, 256 | 1,027, 892 | 1,062, 1,034 |
| 4, as on one machine | 88 | 85 | 610, 628 | 799, 933 | 1,417, 1,394 | 1,658, 1,482 |
| 16, about as on a cluster | 152 | 137 | 1,085, 1,242 | 2,534, 2,566 | 2,464, 2,523 | 2,971, 3,537 |
| 32 | 248 | 214 | 2,274, 2,223 | 5,110, 4,833 | 5,820, 5,532 | 5,797, 6,257 |

So on a cluster the old owner takes twice as long over a tile, and a move takes about half as much processor time again, for a tenth fewer bytes.

## The audit's hash

The event digest is in stored results, so the fingerprint stays, and serves nothing else. The audit has a second hash.

| option | finding |
|---|---|
| XXH3, wyhash or foldhash | For short inputs they multiply words by each other too. Their keys are only less likely to be met |
| The product, with both factors added to it | Another factor then cancels, such as minus one |
| A 64-bit product and a shift for each word, as in the row digest | A change of the top bit passes through it unmixed, so the next word can undo that |
| `mix` for each word | It takes three times the instructions, and models use the same function |
| **A chain, whose state takes each word and is multiplied by a constant to 128 bits, and folded** | Chosen. It takes three instructions a word, and no word is ever a factor of another |

The first four were rejected on paper. The chosen one is no defence against a model that is written to invert it, and need not be, since it decides nothing.

An event is now hashed three times, and not twice. `one_core scenarios/small.toml 14000 city.intersections=16384 demand.trips=300000` has 10.9 million events. In the development build, in turn on one core of a crowded EPYC:

| | before | now |
|---|---|---|
| Instructions an event, by Valgrind | 1,383 | 1,372 |
| Nanoseconds an event, the median of seven | 321 (302 to 381) | 315 (308 to 345) |

That build has checks which flatter the new hash, since the old one copies bytes by a checked call. Our first version did so too, and took 1,440. By the disassembly the third hash is 23 instructions, so expect a release build to take 2% more.

**Saved state keeps its form.** A tile is saved with its sum in fingerprints, as earlier releases wrote it, and that is converted by way of its pending events. Whatever the tile is out of balance by is carried over. So old checkpoints
resume, and tiles of two different cuts still fail the next audit. We first meant to start the sums afresh from a checkpoint, which would have lost that.

## The other hashes

| use | finding |
|---|---|
| Matching anti-messages, and breaking ties | They compare the events. A sieve picks those to be sorted, and only ever lets too many through |
| The sequential and lock-step engines | They only add fingerprints to the event digest |
| Comparing states or tiles | Nothing does. A moving tile's checksum only finds damage |
| `verify` of a run | It compares every row, and the totals |
| The row digest, by which `resume` and a study's `verify` compare | Each step is one-to-one, so a change of any one word shows, whatever the others hold. Two rows would agree if they differed in just bit 63 of one column, and bits 63 and 34 of the next. It is pinned, and decides no row |
| The event digest, as a proof of an earlier edition, or that two checkpoints agree | The first is only for traffic, whose events hold no such keys. The second also compares the rows' digests |
| Random streams | They are `mix`, which is one-to-one. Two streams that met would be poor draws, and the same in every engine |
| The names of pieces, and the labels on a shelf | XXH3 of 128 bits, which also adds in the words that it multiplies |
| The ids of runs, scenarios and borrowed runs; the catalog's digests | XXH3 of 64 bits, which multiplies words by each other only in inputs of up to 240 bytes. Those are text or the engine's own numbers, unless a tiny scenario has a tiny binary file |
| The version of saved state | A chain of `mix` over sizes |
| The buckets of traffic's news, and the index of links' names | They compare the link or the name after the hash |
| A study's foresight | SipHash, and it only places tiles |
