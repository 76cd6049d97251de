# Long reasons overfilled the record

**How it showed.** After 770 cancels with long reasons etcd took no more writes, even after a restart.

**The cause.** The record's size was checked only at submission, and entries grow when their runs stop.

**The fix.** Reasons share 256 KiB, and beyond that those of the oldest runs are cut to a few words, whenever an entry is written. A
submission is taken only if every entry has room to grow by that much.

**The tests.** `a_full_record_still_fits_etcd_when_every_run_stops_with_a_long_reason` in `crates/engine/coordinator/src/record/tests.rs`.

**The cost.** The record takes about 9,000 runs, where it took about 18,000.

**Tried against it.** By reading, an entry grows by some more bytes for each further record under which its run is cancelled, and the room
that is set aside covers one. About 200 KiB are spare for that. No variant was run.
