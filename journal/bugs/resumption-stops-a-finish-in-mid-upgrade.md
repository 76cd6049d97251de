# A resumption stopped a finished run whose manifest was on another build

**How it showed.** In a variant of a kept case, a finished run was resumed with other copies while all its holders were up, on the build that was out of office. It stopped for a missing manifest.

**The cause.** Only a repair [spared such a run](manifest-on-another-build-stops-a-run.md).

**The fix.** A resumption of a finished run waits on the same terms.

**The test.** The kept case `finished-run-is-resumed-under-another-build`.

**The cost.** Such a resumption is not answered until the upgrade is over.

**Tried against it.** About 180 variants of the kept case had up to three more faults or commands, among them other builds, lost records and deletions. All kept the promises.
