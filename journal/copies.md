# Where copies go

## The problem

Each piece needs two machines. Which two decides how often a double loss is fatal.

| placement, 100 machines | chance that losing two at once loses a piece |
|---|---|
| Any two, chosen for each piece | About 700 pieces cover 13% of the 4,950 pairs by the end of a night; ten times the city covers most |
| Each machine and the next | 2% |
| **Fixed pairs** | 1% |

These are arithmetic, not measurements. Members are paired in the order of the host list, and an odd one out shares the
last pair's second machine. The maker of a piece is one of its holders, so one copy crosses the network.

The cost of fixed pairs is that one machine serves all of a lost partner's pieces. That is a few megabytes of state and
about 20 MB of output on the main job.

Pairs shift when a machine leaves, and old pieces stay where they are, so the 1% grows a little with each failure.
Nothing knows about racks: list the hosts so that neighbours are in different ones.

## Holders are found, not remembered

A manifest names holders, but only for readers and for error messages. At each epoch every machine reads and checks its
files, and says what it has. A piece is named by its hash, so it is good from any disk: old, moved or renamed. An empty
disk, a corrupt file and a lost machine are then one case, a piece that is short of copies. Repair runs beside the restarted
simulation, and only the next publication waits for it.

The scenario is the one thing that cannot be computed again, so it goes to every member, with the manifest.
