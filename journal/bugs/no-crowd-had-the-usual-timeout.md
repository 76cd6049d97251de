# No test had 25 machines with the usual timeout

This was found by reading. The only stories with so many machines raise `--machine-timeout` to 6 s, since they look for channels that break. So nothing showed that a crowd finishes its run when any
machine that is short of a core for 0.4 s is taken for lost.

The long form of the black-box check now has the story `crowd`: 25 machines with the usual options, of which one and then the coordinator are killed. It was played five times on four cores of a busy machine, and
every promise was kept. It is not in the short form, since a crowded story must have the machine to itself.
