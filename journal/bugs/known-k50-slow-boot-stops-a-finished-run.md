# A slow boot stopped a finished run if any other machine was lost

**Who found it.** It was admitted in the journal, and independent testing showed it.

**How it showed.** The five machines with a run's files were slow to boot, and another was lost meanwhile. The run stopped for want of its manifest.

**The cause.** Nothing names a manifest's holders, so the wait was given up as soon as some lost machine might have been the cause.

**The fix.** A run whose manifest is out of reach waits while any machine is awaited, since that one may have it: see [the one rule](../awaiting-holders.md).

**The test.** The reproducer.

**The cost.** If the manifest is truly lost, the run stops only once every awaited machine has been heard or retired. Its readers are told which those are.
