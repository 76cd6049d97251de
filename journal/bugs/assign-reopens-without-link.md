# A study used a link that the import had barred

**How it showed.** After `--without-link main`, a study sent 1,445 of 1,500 drivers over `main`.

**Cause.** The link is put back after routing, to keep the numbers of links, and nothing marked it.

**Fix.** `network.bin` marks it in a byte that was spare, and the router takes it for closed. `links.parquet` gives it the largest
`empty_ms`, so the gap can still be checked from the files.

**Test.** `a_study_keeps_off_a_link_that_the_import_barred`, in `crates/cli/tests/end_to_end/closures.rs`.

**Cost.** `network.bin` is now version 8. Version 7 is still read, but has no marks, so a scenario that was imported with
`--without-link` must be imported again. Nothing said so, and its studies went on using the link. Now `assign`, `compare`, `rank`, `calibrate`
and `day` refuse it, by the import's note in the scenario's opening comment. That note gives no id, so the mark cannot be restored, and a scenario whose
comment was deleted cannot be told from any other. The test is `no_route_is_chosen_over_a_link_that_an_import_barred_without_a_mark`, in `end_to_end/releases.rs`.

**Tried against it.** Projects that widen the barred link or speed it up save nothing, one that closes the only other way is refused,
and drivers held by an incident do not take a barred detour. Nothing was found.
