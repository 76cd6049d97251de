# A decayed piece went unchecked if its manifest could not be read at the start

**How it showed.** In seed 160090944 an agent restarted while its disk gave read errors. A stopped run then had one good copy of a piece for over half a minute after the last fault.

**The cause.** An agent reads all its files in a first pass. That left out the pieces of manifests which it could not yet read, and the next pass was 100 s later.

**The fix.** A new pass begins once such a manifest has been read.

**The test.** The kept case `first-pass-misses-a-run`.

**The cost.** One more pass after read errors, at the usual 4 MB/s.

**Tried against it.** 679 variants of its kept case and of [another](cured-disk-waits-for-other-ailments.md) had up to three more faults of disks, agents and workers. None failed.
