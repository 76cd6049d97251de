# `calibrate` took the GEH of a whole run's count as if it were one hour's

**Who found it.** Independent testing of a planning office's work.

**How it showed.** For one study and one count of two hours, `validate` gave a GEH of 6.96 and `calibrate` 9.84.

**The cause.** Only a study's reading of counts noted how long the run's trips took to leave.

**The fix.** Since `2f2159c0`, which release 0.7 has, both readings note it, and a calibration keeps it with its counts.

**The test.** `a_calibration_and_a_validation_give_a_count_of_the_whole_run_one_geh`, in `crates/cli/tests/end_to_end/stated_counts.rs`.
