# Answers that follow from the record

## The problem

Independent testing and three seeds found final answers that were not so: a complete list without an acknowledged run, or with a deleted one; 409 from a coordinator that
had been replaced; and 410 for a submission that was saved. In each, the answer rested on memory, or on a record that had forgotten what it needed.

## Who is awaited

The guests were in the record alone, and so were lost just when they were needed.

| option | finding |
|---|---|
| Await the holders that manifests name | A backup from before the first run names nobody, and a manifest names a drained machine for ever. Not built |
| A file of the guests that are up, on each disk | A guest that was off at the backup may come back and take a run. It also needs its own writing and scrubbing. Not built |
| **An item of the catalog for each guest** | Built. It counts the joins and departures, and merges by the greater count |

So a guest that vanishes is awaited after the next loss of etcd, until it is declared dead. That is the price, and a drain avoids it.

With that alone, seeds 950063411 and 960007919 still failed in 8 and 4 of 120 attempts. What a late disk brought spread to the agents before the register had it, and so one
agent's list had what the next one's lacked. It now waits for the write. The first version of that hung a coordinator whose own disk had gained a run: it
compared the same bucket with itself for ever. The simulator has no adoption, and only a test with real agents showed it.

## Refusals

One function gives every refusal, and writes the record first unless no successor could make the answer untrue. The first version also wrote for an id that has
another scenario. A test that cuts the power at that instant lost the answer, and showed that the write was needless.

Resumptions used to displace each other. Merging them was considered, but one client's impossible settings would then fail the other's. So the second waits, and the first gives way only when it
is stuck, with a final answer.

## What no design can promise

**Backups that all predate the only machine that knows better.** Take two histories that are the same until the hosts are backed up. In the first nothing more happens. In the second a machine
joins, a run is submitted or deleted, and that is acknowledged. In both, all is switched off, and the hosts are restored and started. They now have the same bytes and get the same messages, so
they answer alike. In the first history they must in the end call the list complete, or no cluster could restart without an operator. So they do in the second. Only
something outside the disks can tell the two apart, such as listing the machine among the hosts, or an etcd that was not lost.

**A wrong `--dead`.** Two of three hosts are cut off from the third, where they are declared dead. The third sees what it would if they were dead, and must go on, since that is
what the declaration is for. The two see what they would if the third had died, and must go on too, since a minority's death needs no operator. No message passes, so neither
knows the other's GVT, and a client that reaches both can be told a lower one after a higher. The third can withhold its GVT, but not the run's finish.

**A GVT after a power cut on every machine.** Take two histories that are the same until every disk is backed up, at GVT 10. In the first the power is then cut. In the second the run goes on
until GVT 20 has been published, the power is cut, and the disks are restored. The machines come back with the same bytes. If they name any GVT under 20 in the first, they take it back in
the second, and only the run's end is safe for every such history. A ceiling that is written ahead does not help, since the backups have the old one. An operator's etcd keeps the GVT through a power cut.

Each stays a known issue, with its test.

## `owed` in manifests of version 2

It needs no new version. A manifest names its fields, so an earlier client passes over it, and an earlier manifest reads as owing nothing, which repairs then put right. An earlier agent would
not keep those pieces, but it cannot start on a disk with version 2 of the catalog.
