# A new record offered rows, and then withdrew them

**How it showed.** After etcd was lost, a run's status could show fewer rows than it had shown a moment before, under the same record (N8, G23).

**The cause.** While a run caught up, its entry followed whichever checkpoint the latest epoch began from, even an earlier one.

**The fix.** The entry keeps its checkpoint until the run has passed it again, as in a recomputation, so long as that checkpoint's manifest is in reach.
A reader waits for a piece that is missing. Rows that the record had [merely found](stop-withdraws-saved-rows.md) are still withdrawn if the manifest is out of reach, or if the run is stopped short of them, since
nothing could then be read at all. Nor can a new record know what an earlier one offered.

**The tests.** `check_rows_stay` in the simulator's checker, and `a_run_that_catches_up_offers_the_rows_that_it_has_offered_while_their_manifest_is_in_reach`
in `crates/engine/coordinator/src/record/tests.rs`.

**The cost.** If the later checkpoint lacks a part or tail, the rows in it cannot be read until the run has passed it, though the earlier one has some of them.

**Tried against it.** Four plans for the simulator, with eight seeds each, followed a lost record with power cuts on the holders in turn, an old disk, a cancel and a
resumption, a lost piece, and a second loss of the record. The checker found no rows taken back.
