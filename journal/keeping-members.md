# Keeping members

When may a host kill its own member of etcd? No member [starts from a disk](coordination.md#supervised-members), so a member that is
killed is a copy of the record lost. Yet some must be killed, since a new etcd can be founded only by hosts that have no member.

## The problem

Three machines [lost their etcd](bugs-found.md#a-member-given-up-as-its-cut-ended) to a cut and a pause, though none had died. Our first cure
moved the start of a timeout, and left most timings open. We then swept 533: a cut of 2 to 26 s, and a pause 0 to 4 s after its end.
In the simulation, 479 cost a member and 302 cost the record.

A supervisor had three reasons to give up a member that lacked a quorum, while it heard a majority of the hosts.

| reason | wait | what it was for |
|---|---|---|
| Too few of those hosts have a member | 2 s | One host gone and another restarted |
| A majority serves without this member | 2 s | A member that slept through the founding of a new etcd, or that hangs |
| None | 20 s | Members of rival etcds, and anything that we had not thought of |

The last two are guesses, and are just as true of a healthy member behind a cut. Once either had killed one member, the first reason
killed the next as soon as the third machine paused. The supervisor had to guess because it lacked two facts: whether another host's
member was in the same etcd as its own, and whether its own was hung or only without a quorum.

## The options

| option | verdict |
|---|---|
| Longer waits, or waits that begin again when the reports change | Some longer cut beats any wait |
| Found a new etcd only when a majority says that its members are dead, and never kill one for it | With one host gone and another restarted, two healthy machines would wait for an operator |
| Never replace a member that still runs | One that hangs would leave the cluster a fault short of stopping, unnoticed and for good |
| Find out the two facts, and drop both guesses | Chosen |

## The choice

**Every member's report names the founders of its etcd.** A member that joins takes them from the host that it joins through, and checks
that this host's member is in the list that it is given. The first reason now counts only members of the same etcd, which covers
sleepers and rivals too. It needs a voter to say that it has no member there, so silence alone never sets it off.

**The probe first asks for the list of members,** which etcd answers without a quorum. A member is taken for hung only if it gives its
own host no answer for 60 s, or has not once served in that time. Both waits are counted in ticks, so a pause of the host adds nothing.

So once every voter's member has served, the first member to go must die or hang. Cuts and pauses of machines do neither.

None of the 533 timings now costs a member. Nor did 30,000 seeds of 40 random cuts, pauses and their ends, up to 90 s apart, on one to nine hosts;
the old rules lost a member on the third seed. The other simulated properties held on 30,000 seeds each. We planted four bugs, and the simulation caught each:
no check of the list, counting members of any etcd, giving up without hearing a majority, and taking a member without a quorum for hung.

## A second bug

A member that is kept may sleep through the replacement of its peers, so we tested whether the real etcd can then make a quorum with
members that it has never heard of. It can, in 1.1 s. But the test failed before it got there, with the old rules as well: while one of five
machines was frozen, a restarted host never got a member. It was killed as stuck every 20 s, and when left alone it started in 21 and 26 s.
We infer that a joining etcd waits 10 s for a handshake at each of the frozen peer's two URLs, when it asks for versions. It could wait as long
again when it asks for the members. That is why the wait is 60 s.

## What remains

- While one of three hosts has no working member, a pause or a cut of another [for over 20 s](bugs/short-pause-loses-the-record.md) still leads to a new etcd. That is so after a restart, and
  also at the very beginning if a host comes late. The two that can talk cannot tell whether the third is dead, and we promise to carry on if it is.
- An etcd process that is frozen for over a minute, while its agent runs, counts as dead. A hung member is replaced after that minute, where
  it used to take about 4 s.
- Reports are now version 2. An upgrade by machines from version 1 [forms a new etcd on the way](bugs/upgrade-from-first-reports.md).
