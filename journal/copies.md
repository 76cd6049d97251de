# Where copies go

## The problem

Each piece needs two machines. Which two decides how often a double loss is fatal.

| placement, 100 machines | chance that losing two at once loses a piece |
|---|---|
| Any two, chosen for each piece | About 700 pieces cover 13% of the 4,950 pairs by the end of a night; ten times the city covers most |
| Each machine and the next | 2% |
| **Fixed pairs** | 1% |

These are arithmetic, not measurements. At first members were paired with their neighbours in the host list. Cutting off
eleven neighbouring hosts then took both copies of several pieces, since neighbours fail together. Now the members are lined
up zone by zone, and each is paired with the one half the line away. An odd one out, or the surplus of a zone that has more
than half of the machines, leans on machines that already have a partner. The maker of a piece is one of its holders, so one copy crosses the network.

The cost of fixed pairs is that one machine serves all of a lost partner's pieces. That is a few megabytes of state and
about 20 MB of output on the main job.

Pairs shift when a machine leaves, and old pieces stay where they are, so the 1% grows a little with each failure.

## Zones and etcd

Copies in two zones are of little use if etcd's majority is in one. But each agent knows only its own zone, and the voters
must be agreed before there is an etcd to agree in. Naming every host's zone in `--hosts` would settle that at once, but
a scheduler seldom knows them all. Instead the supervisors tell each other their zones, and once all hosts have just been heard,
they change the voters by the path that already exists for a declaration of dead hosts. At first the old voters could form an etcd while they waited, on the guess
that the declaration's proof carried over. The supervisors' simulator then found two etcds at once (seed 854). That proof assumes that the
old voters do not come back with empty disks where they cannot reach the rest, and here no operator has promised that. So a host with a
zone founds no etcd before the change, and the price is that the first start needs every listed host.

## Holders are found, not remembered

A manifest names holders, but only for readers and for error messages. At each epoch every machine says what it has. A piece is named by its hash, so it is good from any disk: old, moved or renamed. An empty
disk, a corrupt file and a lost machine are then one case, a piece that is short of copies. Repair runs beside the restarted
simulation, and only the next publication waits for it.

The seals, the patrol and the order of repairs that follow here have since been replaced: see [repair](repair.md).

At first an inventory read and hashed every file of the run, so recovery grew slower as the output grew. There were three ways out.

| an inventory trusts | what is wrong with it |
|---|---|
| Every file's name | A file that was overwritten or cut short would count as a copy, and the simulator's checker rightly forbids that |
| What this process has written or read | A machine that restarts reads everything, and the next epoch waits for it. Changes made meanwhile are missed |
| **A seal in the file's time of modification** | It needs times with nanoseconds. Elsewhere no file is sealed, and all are read as before |

Any write replaces that time, so only decay gets past a seal. A patrol reads every piece at 4 MB/s to find it, and whoever
reads a damaged piece takes its seal away. What remains in an inventory is one `stat` for each piece. An object store has
no such time, so there the second way is used. In the simulator, a copy that has decayed counts until something reads it,
and the operator leaves it for the patrol to find.

Seals were at first trusted across a restart, which was [a mistake](bugs-found.md#after-inventories-began-to-trust-seals): an old disk
brings back the seal of a piece that has since been found damaged. An agent's first inventory of a run now reads every piece. So the
next epoch does wait for a machine that has restarted, as in the second way, while the machines that stayed up read nothing.

Copies of a run that is not at work leave a machine at 10 MB/s while it has workers, and such runs are looked over at most once
a second, beginning a second after a machine comes or goes. These rates are guesses: their effect on a live run is not measured.

The scenario is the one thing that cannot be computed again, so it goes to every member, with the manifest.
