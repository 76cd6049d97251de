# A second column's unit was ignored

**Who found it.** Independent testing of the fixes to the importer.

**How it showed.** `am (veh/h),pm (veh/15 min)` loaded a quarter of an hour's trips over the whole evening hour.

**The cause.** Only the first column's unit was checked, against every period.

**The fix.** Each column's unit is checked against its own period. A scale excuses different units only if it can fit them all.

**The test.** `each_column_is_held_to_its_own_unit`, in the import's tests.

**The cost.** None.
