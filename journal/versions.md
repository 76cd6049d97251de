# Versions of formats, and other people's etcd

## The problem

Everything was saved in postcard, which writes fields in order with no names, and nothing had a version. So one new field in
`Settings` made every saved manifest undecodable, and the store called that damage: `salvage` found nothing, and an agent
would have tidied the files away. A record that could not be decoded was taken for an empty one and overwritten. We found
this by reading, just before a round of work that had to change the manifest, the record and the names of pieces.
[formats.md](../docs/reference/formats.md) says what holds now.

## How to encode a manifest

A version alone would make each new setting a new version, with a frozen copy of the old structs to read it.
The reader of version 0 was such a copy, and took 200 lines for one version. It is in `d2a2f1a`, and has since been removed.
 So the manifest should name its fields.
The worry was cost, since every machine is to write one each second. `checkpoint/examples/encodings.rs` measures one of
100 machines, 30,000 tiles and 500 parts (medians of 201, on one core of a busy machine):

| encoding | bytes | to write | to read |
|---|---:|---:|---:|
| postcard | 129,075 | 0.27 ms | 0.22 ms |
| CBOR, by `ciborium` | 214,612 | 0.41 ms | 1.77 ms |

Writing is what happens every second, and CBOR adds 0.13 ms to it, on a thread that then waits for a sync. Reading is eight
times slower, but is done in recovery, when tidying, and by clients. Between agents a manifest still travels in postcard,
since both ends are one build. We expected to have to pack the lists of tiles as bytes inside the CBOR, and did not build
that: there is less than 2 ms to gain, and any CBOR tool can read the plain form.

Defaults for missing fields proved not to be enough. `Settings` refuses unknown fields, which catches typing mistakes in
the HTTP API and should stay. And a *choice* can be withdrawn as well as a field: the `recut` planner was removed on the
same day, and would have made its runs' manifests unreadable. So saved settings are read one field at a time, and a field
that does not decode takes its default (`format/src/tolerant.rs`). That is safe only because no setting can change a result.

## Telling an unknown version from damage

One flipped bit turns `1` into `9`. If the first line were believed, a damaged manifest would look like a later build's, and
would never be repaired. So the checksum is the one part of the format that can never change, and is checked first.

What must be left untouched is the whole run, and not just its manifest: nobody can tell which pieces an unreadable manifest
lists. A folder for each version would have given that for free, but only once: version 2 would have to read version 1's
folder, and to add to runs in it. Putting the version in file names would have saved reading 64 bytes of each manifest, but
makes two places that can disagree.

## The record

The record stays in postcard, behind a version. It is written at every checkpoint and lists every run, so names for its
fields would be paid for again and again, in etcd's history. And a swap names the old value by encoding it again, which
would never match if a reader had dropped a field that it did not know. For the same reason, a record that decodes but does
not encode to the same bytes is refused like an unknown version.

"Never overwrite what cannot be read" has one trap: in an operator's etcd, the record of version 0 would have barred every
upgraded cluster for ever. So that version was recognised by its exact shape, and replaced once it stood still.
That went with the reader of version 0: the refusal now names the format and says how to delete the record, which is needed once.

## Which build coordinates

The coordinator used to ignore agents of any build but its own. So one upgraded machine that won an election, as a
restarted coordinator does at once, shut out all the others. With real agents (one of another build started first, then two
of the usual one) the two never got a coordinator of their own in 90 s. We weighed three rules, and built the last.

- **Take office only with a majority of the listed hosts.** A cluster that has lost most of its machines would then have no
  coordinator to go on with the rest, or even to say why not.
- **Give way to a build that has a majority of them.** It needs no count of one's own side. But with two of five hosts
  down, one agent still shuts out two.
- **Give way to a build that has more of the hosts that are up.** Greetings show the other side. One's own side is counted
  by a roll call once a second, which goes on only while another build is about, so a uniform cluster pays nothing.

Links between builds now carry nothing but greetings. Before, they carried heartbeats in postcard, which a build with other
fields could misread without an error. As a result, messages between agents need no version of their own.

We thought that giving way within two seconds was enough. The simulator showed otherwise in its first thousand seeds: in
those seconds the newcomer found a run saved by another build, and stopped it for good. That finding is now waited out like
a shortage of machines whenever any host is absent.

With the count disabled, the simulator's cases of a single upgrade still passed, which we had not expected. Once the links
are cut, a lone coordinator hears a minority, and abdicates for that reason. But at the time it did so only once until something was
saved, and seed 630 was shut out. So the count stays, and that fault is among the planted bugs.

The rule cannot help if the newcomer has already written a record that the others cannot read. That is left as a duty of
whichever build first raises the record's version.

## Compacting an operator's etcd

The client compacted whatever etcd it wrote to, to keep that from filling up. We had documented this, and thought that
enough. But etcd has one history for all keys, so it broke other users' watches and their reads of earlier revisions. The
test writes another user's key twice, swaps the record 600 times, and asks for the first value; before the change, the
value was gone. Now only `--etcd-compact` does that. The price is that an etcd which nobody compacts fills up in the end,
and stalls the cluster. That is the operator's to prevent, loses nothing, and can be undone, which a compaction cannot.
