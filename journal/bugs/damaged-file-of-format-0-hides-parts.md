# One damaged manifest or scenario of format 0 hid its disk's intact parts

**Who found it.** A review of the code that keeps saved data.

**How it showed.** `salvage` refused the whole run for one disk's damaged scenario. By reading, `adopt` passed over that disk's parts.

**The cause.** A part's present name needs the run's scenario, which each disk took only from its own files.

**The fix.** `salvage` and `adopt` tell each folder the scenario that the other disks show. A manifest that another disk can read is no reason to refuse.

**The test.** `disks_of_format_0_give_their_parts_though_their_manifests_or_scenarios_are_damaged` in `crates/cli/tests/cluster/releases.rs`.

**The cost.** None.
