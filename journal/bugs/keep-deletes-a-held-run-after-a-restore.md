# `--keep` deleted a held run after the hosts were restored

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A run was held after a backup. The hosts were restored from that, and deleted the run before the machines that knew of the hold had booted.

**The cause.** That of [the hidden runs](backup-after-an-ordinary-stop-hides-later-runs.md). The list passed for complete, so `--keep` was free to delete.

**The fix.** The same. The restored hosts wait for the other machines, and `--keep` deletes nothing meanwhile.

**The test.** The same tests, which show that the machine is awaited.

**The cost.** The same.
