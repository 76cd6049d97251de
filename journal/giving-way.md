# When a coordinator may stop a run

## The problem

A stop needs a person to undo it, so its reason must be true. A coordinator knows only the machines that it reaches. If it is the one
that is cut off, it finds pieces or machines missing while the rest of the cluster lacks nothing.

It already gave way to a challenger that reached more machines. Two seeds in 100,000 still stopped a run falsely. In both, machines had
joined after the partition began, and reached both sides. The coordinator counted them. Its challengers could not, since an agent knows
only the listed hosts. The checker also excused any false stop within 8 s of trouble with the register, which hid a third way: a
challenge is a write, so a register that fails half the time lets few through.

## The options

1. **Count only hosts on both sides.** That mends the two seeds. But one cut-off host and one host with all the pieces still tie.
2. **Tell every agent of every machine**, so that the counts are fair. They tie in the same way, and the heartbeat grows with the cluster.
3. **Never stop while anyone challenges.** One machine with a wrong firewall would then hide the loss of a piece for ever.
4. **Give way to every challenger once.** With one cut-off machine among a hundred, all would take a turn before a true stop.
5. **Give way on a tie, once, and only while something is lacking.**

We chose the fifth, by argument, and built no other. No count can say who holds the pieces, so a tie is settled by trying.

- A coordinator that lacks something for a run abdicates to a challenger that reaches as many hosts as it does.
- An agent that has abdicated gives way on a tie no more until it has helped to save a checkpoint, and is a little slower to claim a
  vacancy. So each side of an even split gets a turn, and then the run stops.
- No run is stopped for a shortage within 9 s of such a challenge, of a change of office, or of a failed request to the register, unless
  every known machine is heard. This has no upper limit, where the old extension ended after 15 s. While the register keeps failing
  the run keeps trying, which costs nothing that a stop would save.

## A wrong guess

At first an agent that had had its turn fell back on the old comparison, of the challenger's hosts with all its own machines. A kept
case failed as soon as a change to the relay shifted the timing: the cut-off machine won the office back, and counted its newcomers
again. While something is lacking, both sides now count in the same way: the agent itself, and the hosts that it hears.

## A coordinator that is heard, but too slow

Nobody challenges a coordinator whose heartbeats keep coming. If they come two seconds late, it can enrol no other machine in time, and it stopped a run that lacked
nothing (`coordinator-is-too-slow-to-enrol`, in eight attempts of eight). Our first case did not show this, since a delay that begins at once leaves a gap in the
heartbeats, and that brings a challenge. The delay must grow slowly.

Waiting longer for the enrolment would keep the slow machine in office, and every round of GVT would then take four seconds. So a coordinator whose patience has run out
now resigns if it has left out half or more of the machines that it hears. That counts as its turn. If the whole network is that slow, each machine tries once, and then the run stops.
