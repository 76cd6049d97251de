# A comparison ignored SIGTERM and its deadline while it saved its runs

**Found by** independent testing of the connectors.

**How it showed.** With 30 seeds it still ran 15 s after SIGTERM, and that stage took longer than all its iterations.

**Cause.** Each run's tables were written and removed by themselves, with up to three readings of the folder's whole index, and nothing looked for a stop.

**Fix.** Copies are written and removed 32 at a time, with one reading of the index. Once a stop has waited for 3 s, the saving is given up, and the record stays as it was.

**Test.** The reproducer of this name.

**Cost.** A stop that comes during a long save costs the runs since the last one.
