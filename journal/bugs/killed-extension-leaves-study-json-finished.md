# A kill early in `resume --iterations` left `study.json` finished

**Who found it.** Independent testing of folders, as a lead.

**How it showed.** `study.json` said finished, and `status` said stopped.

**The cause.** The chain's record went back first, and `study.json` followed.

**The fix.** `study.json` changes first, and `status` calls a study finished only if that no longer says running. After a kill between the two, a
plain `resume` gives back the study as it was.

**The test.** `a_kill_as_it_is_taken_further_leaves_its_record_agreeing_with_status` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**The cost.** None. A kill at a study's very end can still leave them apart, but all its results are there by then.
