# A whole cancelled run was shown as lost for good

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A cancel met a checkpoint that was being published. After some drains and a restart of all agents, the run had "0 of 2" copies for ever, though every saved row was there.

**The cause.** The drains rightly left the unpublished checkpoint's pieces behind, but its manifest stayed on another disk. A new record could not tell that it had never been published, and so owed its pieces.

**The fix.** The stop's own entry says up to which manifest its record had settled. A later record now owes no such checkpoint, and looks into it only if it is whole. The entry keeps that mark for as long as the run stays stopped where it is. To remove such manifests would have failed whenever one of their disks was away.

**The test.** `a_broken_checkpoint_that_a_stop_has_left_unpublished_is_no_news_to_a_later_record` in `crates/engine/coordinator/src/shortfalls.rs`.

**The cost.** A run that an earlier release has already made to owe such a checkpoint goes on being shown as short, until it is resumed.
