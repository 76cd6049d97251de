# A stray file can pass among rows that this build does not compute

This bug is open, and no fix is possible while such folders are to stay readable.

**How it shows.** A folder has no checksums and no digest of what it holds, so [its rows are computed again](unlisted-folder-takes-another-part.md). But an earlier build made it, of a
scenario whose rules have been mended since: a sample, a project's links, or trips before `start`. Its true rows then differ too. A later part of the same run, or another run's, is put under
the next part's name. The readers warn that they cannot tell, and give its rows. Python does the same with a model that only another program has.

**What is still refused.** A file with other columns, too many rows, or rows that begin before the last ones end, as a copy of a part has. So is one whose very first row is the first to
differ, since two builds would hardly part ways just there.

**Why no more can be done.** A part's bytes follow from its rows alone, and name neither its run nor its place. A killed sequential run of that build left nothing else. So only the earlier
model could tell a part of the right size and order from the true one, and that build's `verify` does.

**The tests.** `an_earlier_builds_sample_stays_readable_though_this_one_gives_other_rows` and `test_the_rows_of_another_programs_model_are_held_to_their_order` show what is refused.
`testing/known-bugs/saving/stray-passes-among-rows-of-a-mended-rule` is expected to fail.
