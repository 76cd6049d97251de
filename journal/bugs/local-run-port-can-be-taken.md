# Another user could take a local run's port

**How it showed.** Any user of the machine could listen on an agent's port before the agent did, was sent the token, and could cancel the run.

**The cause.** The command kept each port with a socket that was bound but did not listen, which keeps nobody out.

**The fix.** The command listens, and hands the socket to each life of the agent as its standard input. Between two lives it hangs up on
callers, so a death is noticed as soon as before. It also keeps the token's file locked. A command that is given the folder checks that
lock before each request, so it sends nothing to the ports of one that was killed, whatever `cluster.json` still says.

**The tests.** `crates/cli/tests/end_to_end/ports.rs`. The fix cost one more option of `agent`.

**Tried against it.** Reading found no moment at which a live token can go to a free port. `cluster.json` did [outlive a kill](cluster-file-outlives-a-kill.md), which is mended.
