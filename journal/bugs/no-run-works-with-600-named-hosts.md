# No run worked with 600 hosts listed by name

**How it showed.** With about 7 KB of names in `--hosts`, every epoch failed, and the run stopped.

**The cause.** Each agent's certificate named every host, and the relay breaks off a handshake of over 8 KiB.

**The fix.** An agent's certificate, and its etcd member's, carry its own name only, which is all that anyone dials. The header
`Tidewarp-Incomplete` also grew with the list, past what ordinary clients take, and now ends in `and N more` after 4 KB. The greetings hold one
name, and a supervisor's report two bytes for each host.

**The test.** `a_run_finishes_however_many_hosts_are_listed`, in `crates/cli/tests/cluster/long_lists.rs`.

**The cost.** curl no longer accepts one host under the name of another.

**Tried against it.** A run finished in one epoch with 600 names of about 190 characters each.
