# A slow link kept a run from saving for 49 s

**Found by** the simulator, in seed 1270006424.

**How it showed.** One machine's messages took 250 ms, so a checkpoint took 15 to 20 s. An epoch ended just before one, because another machine "cannot reach" it, and the next enrolled it again.

**The cause.** A slow round prompts a probe. The round then ended, and a late answer still failed the probe, which ended an epoch that was getting on.
The first guess was that the failed probe should count against the machine. But a run shuns one only at its third strike, and the first had already cost too much.

**The fix.** A failed probe counts only while the stall that prompted it lasts. Of 240 attempts at the case, two failed before, and none does now.

**The tests.** `a_failed_probe_ends_an_epoch_only_while_its_stall_lasts` in `crates/engine/coordinator/src/epoch.rs`, and the kept case `slow-link-fails-a-probe-after-its-stall`.

**The cost.** None seen. Among fewer than twenty machines the slow one is still kept, and the run goes at its pace.
