# Columns with name in their heading vanish

**Who found it.** Independent testing of the importer.

**How it showed.** Modes under `trip_mode_name` were neither read nor listed: 300 vehicles for 100.

**The cause.** A heading passed as harmless if it merely contained `name`, `note` or the like.

**The fix.** Only whole headings pass. Modes and classes are read with `_name` too, and `forecast_year` or `scenario_name` is refused.

**The test.** `no_heading_unit_or_cell_is_passed_over_in_silence`, in `crates/models/traffic/import/tests/import/whole_input.rs`.

**The cost.** More columns are listed as not used.
