# A deposed coordinator doubted the record, and a run then named no GVT

**Who found it.** The project's own campaign of the simulator, in seed 9500016086.

**How it showed.** After several partitions, a run named no published GVT, though the register had lost nothing. A deposed coordinator had logged that the record had gone back in time.

**The cause.** That coordinator was cut off, and had yet to read the register. A machine that its successor had enrolled still sent it heartbeats, with an epoch above its own. It took that for a register restored from a backup,
and began the record anew. It could never write that, but a new record's first findings go straight into the catalog, and so can reach the disks of the machines that follow it.

**The fix.** Such a heartbeat is only a doubt. The coordinator ignores it, and writes the record. It begins anew only if the register takes that write, which a deposed coordinator's never is.

**The tests.** `a_record_from_a_backup_is_no_better_than_a_new_one`. The simulator never puts a register back, so it now fails any seed in which an agent says that one was. The seed is kept as a case,
but it no longer meets the bug even without the fix, since runs are now given other machines.

**What it cost.** A register that really was put back is noticed one write later.
