# A calibrated study refused the model's own tables

**Who found it.** Independent testing of a planning office's work.

**How it showed.** After `--demand-scale 0.2` and a calibration, the guide's way exited with 2.

**The cause.** The calibrated scenario dropped the import's options, for the sake of the calibration's own table.

**The fix.** It keeps them. They are left out only for a base that has the calibration's headings.

**The test.** `test_a_calibrated_study_takes_the_models_tables_and_its_own`.

**The cost.** A scenario that an earlier release calibrated still lacks them, and needs a `scale` in a `demand.toml`.
