# `tidewarp_bad_files` stayed up after a lost manifest had been mended

**Who found it.** Independent testing of saved data, and the search for why a test failed now and then.

**How it showed.** A manifest was deleted under a living agent. The run was repaired, but the metric stayed at 1 until the agent restarted, and so would have hidden the next damage.
The test of a vanishing folder failed 10 of 64 times on crowded cores for this reason.

**The cause.** An agent forgot an old manifest only when tidying removed its file. One that had vanished was never removed, so it counted as bad for good, with any pieces that the repair had put elsewhere.

**The fix.** Each scrub forgets the lost files that only manifests older than the catalog's ask for. One whose read only fails is not forgotten, since it may be intact.
The first fix forgot only manifests. Review found that a lost piece stayed counted too, on a disk that keeps an old manifest.

**The test.** The test of a vanishing folder in `crates/cli/tests/cluster/copies.rs` now asks every agent after a scrub. On crowded cores it failed 12 of 12 times without the fix, and none of 24 with it.
`a_lost_file_is_forgotten_once_only_a_replaced_manifest_asks_for_it` covers pieces.

**What it cost.** A pass over the agent's list of runs every ten seconds.
