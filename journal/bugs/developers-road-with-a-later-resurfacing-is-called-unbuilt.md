# A road that others had built was refused as unbuilt

**Who found it.** Independent testing of the fixes to the appraisal and to a project's tables.

**How it showed.** A capital of 0 with maintenance, and a resurfacing in 2045, exited with 2.

**The cause.** The first rule on building compared each later capital with that of the opening, which was 0.

**The fix.** A 0 with a life or with maintenance counts as built. A renewal may also be paid for three years ahead.

**The test.** `test_a_road_that_others_have_built_may_be_resurfaced`.

**The cost.** None.
