# Python took a sample that was salvaged without its scenario for the whole demand

**Found by** independent testing, as a lead.

**How it showed.** `Run.expansion` gave 1.0 for a 25% sample.

**Cause.** A folder with no `demand.json` was taken for a generated city's. That file is made from the scenario, so this folder has none either.

**Fix.** Without the scenario the factor is not known. `expansion` raises an error that says so, as `links()` already refused such a folder. The tables are still read.

**Test.** `test_a_sample_salvaged_without_its_scenario_is_not_taken_for_the_whole`.

**Cost.** A whole demand that is salvaged without its scenario gets the same error.
