# Wrong rows of `incident_waits` passed as an earlier build's

**How it showed.** A stopped run had another run's part in that table. `verify` exited with 0, and said that it followed `queues.edition=1`. Without checksums, `follow` printed the rows as proved.

**Cause.** [Each earlier edition is tried](earlier-sample-ends-with-other-traffic.md) after a difference. The first has no such table, so it found every row that it looked at right. Only a finished run's digest caught it.

**Fix.** An edition is tried only if it has each table that the folder has files of, or that its summary counts. It costs nothing.

**Test.** `wrong_incident_waits_do_not_pass_for_an_earlier_builds`, in `crates/cli/tests/end_to_end/editions.rs`.

**Tried against it.** Only by its author, with that test and the others of editions.

**Tried against it again.** Someone else put strays in the tables of three earlier builds' runs with incidents, as for [the other editions](stray-passes-among-rows-of-a-mended-rule.md). None gave a wrong row.
