# `systemctl stop` killed the workers before the drain

**Who found it.** Independent testing with hostile surroundings and huge input.

**How it showed.** The drain saved no checkpoint.

**The cause.** The guide's unit had systemd signal every process.

**The fix.** It has `KillMode=mixed`. No real systemd was run, and Slurm, which signals a whole step, was not tried.

**The test.** `testing/deployment/systemd.sh`.

**The cost.** Operators must edit their units.
