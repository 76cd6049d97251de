# A finished run stopped while its manifest was on another build

**How it showed.** In seeds 85038148, 85060440 and 85082343 all the holders of a finished run were up, on the build that was out of office. The run stopped for a missing manifest.

**The cause.** A repair spared a run whose missing *pieces* were on such machines. Without the manifest it knows no holders, and spared nothing.

**The fix.** A run is not stopped for its manifest while any machine is up on another build.

**The test.** The kept cases `last-manifest-is-on-another-build-*`.

**The cost.** If the manifest is truly lost in mid-upgrade, the run is stopped only after the upgrade. Until then its readers get 503.

**Tried against it.** In one of [the variants with more commands and builds](cancel-is-taken-for-a-repeat.md), [a resumption still stopped the run](resumption-stops-a-finish-in-mid-upgrade.md).
