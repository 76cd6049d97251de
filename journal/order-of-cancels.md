# The order of cancels

## The problem

A cancel had a stamp from the hybrid clock, and a resumption lifted all stamps up to the one that its client had read. That is an order only while each coordinator
knows the last stamp or has a right clock. After a power cut it may have neither. Independent testing undid an acknowledged cancel in three ways: with old disks and
slow clocks, with slow clocks alone, and with an undated request that waited at a paused agent.

## The options

| option | finding |
|---|---|
| Write the clock to the disks before each answer | It mends the second way only, since old disks have old clocks. Not built |
| `after` is a hash of the run's cancels | A resumption can then go by equality. But a cancel cannot tell a repeat from a disk that was heard meanwhile, and a run that is not yet listed has no hash. Not built |
| **`after` is a record's lineage and revision, and cancels are kept for each lineage** | Built |

Two facts give an order without clocks. A record's revisions order what happened under it, and every other record came before the present one. A third is
written down when it is known: a new cancel follows all those that its entry has. A resumption that these do not prove later is refused, so the cancel wins.

Released clients parse `after` as 64 bits. So it has 28 bits of the lineage and 36 of the revision.

Version 1 of the catalog is read without a second copy of `Entry`. Its cancels become the account of a lineage that no record has, and keep their bytes until they change, so
digests, positions and the swap of a record of version 5 all still hold.

## Requests with no date

| option | finding |
|---|---|
| Require `after` | Complete, and the least code. But every script that posts a plain `resume`, as the reference allows, would get 400 |
| Redirect to a dated URL | Python's `urllib` follows no 307 for a POST, nor does `curl` by default |
| Refuse after a pause of the agent | Blind to a request that waits in the network |
| **Date it by its connection** | Built |

A client sends a request only after the agent's last answer on that connection, or its part of the TLS handshake. The agent notes the latest date that it knew then.
If no command of the run is newer, the present date is as good, and otherwise the answer is 503. That is a proof, and needs no timeout. It says nothing of how
long a client or a proxy that ends TLS sat on the request before sending it, and a client that repeats it gives a new command. Those need `after`, as they always did.

## Holds

A hold against `--keep` lay in the part of the entry that the later decision replaces, and repairs took it from the latest manifest in reach. It is now counted in
the same accounts, so only a resumption that knows of a hold ends it. Other settings still go with the later stamp, so a record that has only old disks can take back `copies`.

## Evidence

A model draws 5,000 histories of cancels, lost records, late copies and late resumptions, and judges them by the true time. The simulator's seeds from
2,000,000,000,001 give each life of an agent a clock that is up to a day wrong, and its checker goes by the true order of the register's writes.
