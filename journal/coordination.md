# Coordination

Everything that the cluster agrees on is one record, changed by compare-and-swap. This entry is about keeping that record:
in a folder, in etcd, and in an etcd that nobody looks after. Times are from a shared 32-core machine with other work on it.

## In a folder

Agents of a one-machine run are killed and stopped at any moment, by tests and by users.

| option | why not |
|---|---|
| `flock` around read and write | A process stopped while it holds the lock blocks the others for ever |
| Numbered files, the next made by `link` | Old ones must be deleted, and then a process that wakes late can link a number that is free again |
| Renaming one marker, whose name holds the version | Chosen. Only one rename of a given name can succeed, and names never return |

## Talking to etcd

The `etcd-client` crate needs protoc and stays on dead endpoints; the JSON gateway adds base64 and a second hop. Six unary
calls over `h2`, with `prost` structs written by hand, take about 250 lines.

A write that times out may yet land, so it cannot be retried on another member. Reads can. So a swap first races a read
across the endpoints, each with a head start of 150 ms, and sends its one write to the winner, which has just proved that
it has a quorum. That also lets the write compare a revision instead of carrying the old value, which would have doubled
the log. A swap of 16 KiB takes 2.7 ms at the median, under the load below.

The client compacts the history of a supervised etcd, which would otherwise refuse writes at 2 GiB. At first it did the
same to an operator's, which was [a mistake](versions.md#compacting-an-operators-etcd). What cannot be
trimmed in 3.4 is the log in memory, whose last 5,000 entries stay: by arithmetic, 320 MB for a record of 64 KB.

## Supervised members

An etcd member that restarts on an old or empty disk can vote away acknowledged writes, and an agent cannot tell an old
disk from a current one. So no member ever restarts. The argument that there are never two etcds is at the top of
`crates/cluster/register/src/supervisor/mod.rs`. I began with generation numbers and promises on disk, as in Paxos, and dropped
them, because an empty disk forgets its promises. What remains rests only on which processes are alive. The traps:

1. **Remove-then-add shrinks the quorum.** If two of five hosts each remove their old member, two of the remaining three
   are a quorum, while the other three hosts can truthfully confirm that theirs are dead. Replacements therefore take turns
   through a claim in etcd. Adding first would need no turns, but raises the quorum while one more member is down.
2. **A joining etcd picks its identity by URL**, from whichever peer answers. A peer that lags would hand it the removed
   member's. So each life has a random user name in its peer URL.
3. **My fix for that made a new bug**, which seed 45 of the simulation found. etcd had been refusing a second member with
   the same URL; now a request to add, delayed by a pause, gave a host two members, and the record was lost to faults on a
   minority. Members now have the plain URL as well. The simulated etcd had to learn that refusal, so a test checks it
   against the real one.
4. **One host gone and another restarted** leaves two of three connected, one with a useless member, and no majority to
   confirm anything. So a member is given up after 2 s if its host hears a majority of hosts, and too few of them have a member
   in its etcd. At first there were [other reasons too](keeping-members.md), by which cuts and pauses alone could lose the record.
5. **Stale endpoints** needed nothing. I had planned to check cluster ids, but a member of a replaced etcd has no quorum,
   so it can answer neither a linearizable read nor a write.
6. **A declaration** of dead hosts takes effect only when every other host has heard it. One declaration alone would be
   safe without that, which is why the simulation first missed its absence; a second one is not.
7. **Hosts that were declared dead, and came back, formed their old etcd again** before the news reached them (seed 2513).
   I had given the news 400 ms. A voter that starts now waits until it has heard from every host, or from a serving member,
   or for 2 s.

### etcd's port for clients

I first let etcd listen for clients itself, with mutual TLS. Then I opened 900 connections to each port and left them in
mid-handshake. After 12 s three ports had dropped them all; etcd's client port held all 900, at 30 KB each, and would have
held any number. Members now take clients on a Unix socket, and the supervisor's port, which keeps at most 128 strangers,
admits callers and relays them. The price is that a member serves no clients while its agent is stopped. The timings below
are from before this change.

### Timing

Three hosts and their clients on two cores, beside six spinning processes, while another process wrote and synced 200 MB
files. Each setting ran once: 12 s undisturbed, then the leader's machine frozen six times.

| heartbeat / election | syncs | median swap | longest gap when undisturbed | freeze to next swap |
|---|---|---|---|---|
| 100 / 1000 ms (etcd's) | no | 2.5 ms | 78 ms | 1.05 to 1.49 s |
| **50 / 400 ms** | **no** | 2.7 ms | 89 ms | 0.42 to 0.58 s |
| 50 / 400 ms | yes | 6.7 ms | 90 ms | 0.44 to 0.73 s |
| 20 / 150 ms | no | 3.0 ms | 73 ms | 0.16 to 0.22 s |

150 ms held on loopback, but leaves no room for a slow network or one lost packet. Syncing is off because nobody ever reads
a member's disk again; the record is as durable as a majority's memory, and the results do not rest on it.

First formation took 5.1 and 5.4 s for five hosts. I suspected elections. In fact a starting etcd asks each peer whether
the cluster exists, and waits a second on each that has bound its port and is asking too. With starts 200 ms apart it takes
1.3 to 2.4 s, and 1.1 to 2.1 s for three; up to 2 s more if a listed host starts late (trap 7). A restarted host has a healthy member again in 0.5 to 0.8 s.

### Tests

The simulation runs the real supervisors over a model of etcd, with crashes, wiped disks, pauses, partitions, and messages
up to 8 s late: 3,000 seeds in `cargo test`, and 90,000 once. Four planted bugs: founding with a minority and reusing an
identity were caught at once. Replacing without the claim, and ignoring unacknowledged declarations, were not, until I added
a check on the size of quorums and a second declaration. Other tests use real processes and the real etcd, under clients
whose history is checked for linearizability.

### Known costs

- Removing a member stalled the whole etcd for 3 to 4 s at a time when the leader still had a full connection to it, left
  from a partition that had just healed. The leader's log shows it waiting for that write to fail.
- Forming a new etcd while one of its hosts is frozen took 7 to 9 s, since each starting member waits on that host.
- A host that was declared dead and returns where it hears nobody else cannot know. A majority of such hosts forms a second
  etcd. No protocol can prevent that; `docs/guide/cluster.md` warns of it.
