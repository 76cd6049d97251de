# Hosts that had been paused for a minute could still be declared dead

**Who found it.** Independent testing of the fixes to hosts and etcd.

**How it showed.** [The refusal](paused-hosts-can-be-declared-dead.md) lapsed after about a minute.

**The cause.** It knocked at the supervisor's port, whose queue of 128 connections the other supervisors soon filled. A full queue looks like a machine that is off.

**The fix.** It knocks at the agent's own port, whose queue takes 4,096 and fills far more slowly.

**The test.** Its reproducer, in `testing/known-bugs`.

**The cost.** None. That queue too can fill, after a long enough pause.
