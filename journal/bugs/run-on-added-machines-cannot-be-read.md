# A run on added machines could not be read

With the hosts' disks full, a run finished on two machines that had joined. Every host answered 503 for it, though all machines were up.

An agent that lacked the published manifest asked only the coordinator and the listed hosts for it, and every read begins with the manifest. It now
also asks the coordinator who holds the run, which any coordinator learns from heartbeats, and fetches from them. Pieces were already fetched from the holders that the manifest
names. A stopped run's manifest is called lost only if the coordinator has answered, and has had time to hear the machines. Until then the answer is 503.

The test is `a_run_that_only_unlisted_machines_hold_is_read_through_every_host`, which reads the status, the manifest, the parts, a piece and the
stream, before and after the coordinator changes. The cost is one new request between agents, `GET /runs/RUN/holders`.

**Tried against it.** A cancelled run that only two added machines held was asked for at every host, while the coordinator's machine was restarted three times. All 1,098 answers were 200.
