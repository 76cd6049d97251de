# All results went to the heads' disks

**Found by** independent testing of agents that share a computer, before that work was released.

**How it showed.** Two computers had six agents each, with a small disk for every agent. Eight of the twelve disks held nothing, and a run that had fitted before stopped with "too few disks take writes". No row was wrong.

**Cause.** Only a computer's head made parts, and a part lies on its maker's disk and that one's partners.

**Fix.** As many of each computer's agents make parts as the limit of 128 makers allows. On more than 64 computers that is still the head alone, which is about as many makers as such a run had before.

**Test.** `every_sibling_makes_parts_unless_that_takes_too_many_connections`.

**Cost.** A head on a small cluster has connections to more makers. The night on 100 computers is unchanged.
