# An upgrade from reports of version 1 forms a new etcd

This was looked into by reading, and is no bug. Builds before `7886928` send reports that name no member's identity, and no founders for a member that
joined. A later supervisor needs both to tell one etcd from another, so it counts such a host as down.

The upgrade therefore goes as if all the agents had been stopped at once, which is the other way that `docs/reference/formats.md` offers. Finished
runs are served from the disks, and an unfinished one stops under any new build. That page now says so.

**Tried against it.** No such build was run. The history confirms that `7886928` brought version 2, and `bd93a2d` has it. Upgrades from that build
with all agents stopped, which is how this one goes, kept their finished runs and their deletions.
