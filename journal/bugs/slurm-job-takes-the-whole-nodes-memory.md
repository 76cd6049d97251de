# Under Slurm without control groups, an agent took the node's memory for its own

**Who found it.** A review of the design.

**How it showed.** It was read in the code, and not seen.

**The cause.** Only control groups were asked.

**The fix.** The job's `SLURM_MEM_PER_NODE`, or `SLURM_MEM_PER_CPU` times its cores, is a limit too.

**The test.** `a_slurm_job_has_the_memory_that_it_asked_for` in `crates/cluster/process`. It has not been tried under Slurm.

**The cost.** None.
