# Without a majority of etcd's members, a run never stops (open)

**Who found it.** A review of the promises against the specification, which says that a run with too few machines stops and says so.

**How it shows.** Two of three hosts are lost. The third gives 503 for as long as they are away, and never the state `stopped`.

**What does hold.** Nothing is saved or published. The 503 names the hosts, and after `--wait` the commands pass that on and exit with 3.

**Why the survivor cannot say more.** It was proposed that it call the run stopped if the unheard machines are fewer than its copies, since those could not go on either.
Two histories were run on real agents, with three copies and a patience of 15 s, and looked at after 40 s.

| history | the first host | the second host |
|---|---|---|
| The other two are switched off | 503 | |
| The first is cut off, and a new machine joins the other two | 503 | `running`, with the GVT up from 410 to 32,246 |

No message need reach the first host in either, so what it says in one it says in both. In the second, `stopped` is false, and a run that was shown as stopped gains rows with no `resume`.
Nor can it record a stop for the others to find, since they do not wait for it. A refused connection proves no death, since a firewall gives the same.

**The reproducer** is `testing/known-bugs/history/run-never-stops-without-a-majority-of-etcd`.
