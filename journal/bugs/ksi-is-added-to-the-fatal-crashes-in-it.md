# `KSI` was added to the fatal crashes in it

**Who found it.** Independent testing of the fixes to the appraisal and to a project's tables.

**How it showed.** `Fatal`, `KSI` and `Slight` were added up, while `Injury, severity unknown` was refused beside `Injury`.

**The cause.** Its other part had no row, so no sum showed it, and the name was not known. A comma was taken to join two severities.

**The fix.** The usual short names include the killed, and a comma counts only in a list.

**The test.** `a_short_name_includes_the_killed_though_its_other_part_has_no_row`.

**The cost.** None.
