# Changing etcd's voters in place

## The problem

After two of three hosts were retired, etcd had one member for good, even once they had returned. The voters could be exchanged, but only by stopping every member and founding
a new etcd. That loses the record, so every unfinished run restarts and names no GVT until it ends. With zones that already happened when a host returned, which was a bug of its own.

## The options

| option | finding |
|---|---|
| Found a new etcd as soon as the hosts are back | One line. But the return of a host, which should cost nothing, would silence every run. Not built |
| The same, once no run is unfinished | A busy cluster would never get its votes back. Not built |
| Seal the old record, and copy it into the new etcd | The copy must go into the very next etcd and no later one, so its bearer becomes a single point of failure, and a seal whose maker dies needs a cure too. Not built |
| **Add and remove members of the etcd that serves** | Built, in `supervisor/handover.rs` |

## Why it is safe

There are never two etcds because every quorum spans a majority of the voters, and so does every set of founders. While members are added and removed, the first is untrue.
So during a handover nobody founds an etcd. Three things make that hold.

- Nothing changes until the old and the new voters have all taken the new voter set. Otherwise a majority of the old voters could found an etcd while the enlarged one still had a quorum.
- The handover is over only when a member has read a list with just the new voters.
- If etcd dies meanwhile, the way out is the old one: every living host must agree to a further voter set, and give up its member.

## Wrong guesses

- **A plain addition.** A second member raises the quorum to two before it has started, and its host needs a quorum to read the list that it must start with. So new members join as learners.
- **Letting a host remove its own old learner without a claim.** By reading, the removal could land after that learner's promotion, and leave its host without a place for good. One of 200 seeds had ended with a voter that never served, and passed once every removal of a voter's member went through the claim.
- **Choosing between a learner and a full member by the voter set.** A host may believe that a handover is still open, so the choice goes by the member list.

## Evidence

The supervisors' simulation has learners now, and still demands that no etcd has a quorum again after another has had one. `hosts_that_return_get_their_votes_back_whatever_befalls_the_handover`
starts its storm of crashes, pauses, cuts and late messages within three seconds of the return. Its check of the number of members is suspended during a handover.

## What it costs

- If etcd dies within the few seconds of a handover, the cluster waits for every host that was not declared dead, and then 10 s more.
- Each voter of such an etcd reads the member list every 5 s, to remove a member that a late request may have added.
- Supervisors of release 0.7 and of this one do not talk, so a rolling upgrade forms a new etcd.
- A host that was the only voter, and is restored from a backup of that time while it is cut off, founds an etcd of its own. A declaration always had that weakness.
