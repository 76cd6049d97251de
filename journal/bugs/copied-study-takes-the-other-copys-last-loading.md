# A study took its copy's last loading

**Found by** independent testing of studies.

**How it showed.** A study on a cluster was copied, and both were taken further. The second ended with the first one's `final/`, or could not go on because a run's id had been deleted.

**Cause.** Ids followed from a nonce that both folders had. A resumed command took any run that had the right id.

**Fix.** Each command draws its own nonce, and goes on with an earlier run only if its scenario is the same. A copy deletes none of the runs that it was copied with. See [going-through-again.md](../going-through-again.md).

**Test.** `any_order_of_copies_restores_and_deletions_gives_an_undisturbed_study` in `crates/cli/tests/end_to_end/studies_on_clusters.rs`.

**Cost.** A folder that is moved to another file system counts as a copy, and leaves a few runs for `delete`.
