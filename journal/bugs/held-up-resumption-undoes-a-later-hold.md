# A release that was held up undid a later hold

**How it showed.** The tester of histories left a dated `{"held": false}` at a paused agent, and then had `{"held": true}` acknowledged.
The agent woke, the release was obeyed, and `--keep` deleted the run.

**The cause.** An idle record keeps its revision, so both had one date, and only a strictly later one overtakes.

**The fix.** Nothing can order the two, so the one that keeps more prevails. A resumption that ends a hold or lowers `copies` must be dated
strictly after the run's last settings. To refuse every tie would also refuse repeats, and patches that come together.

**The test.** `of_two_resumptions_with_one_date_the_one_that_keeps_more_prevails` in `crates/cli/tests/cluster/new_settings.rs`.

**The cost.** Such a resumption gets 409 even if it was the later of the two, or the other changed something else.

**What is left.** For the settings that tune only work, the last of the two to arrive prevails. To order them, reading a date would have to write to etcd.
