# Lone drivers were taken for a sum of car pools

**Who found it.** Independent testing of the fixes.

**How it showed.** A table of two rows, in which `sov` happened to equal `hov2` plus `hov3`, lost `sov`.

**The cause.** In a short table, a sum was put down to chance if it mixed cars and trucks, but not if it mixed lone drivers and car pools.

**The fix.** Both are kinds that share no vehicle. The class is kept, and the doubt is listed as a guess.

**The test.** `lone_drivers_are_no_sum_of_car_pools`, in `crates/models/traffic/import/tests/import/trip_lists.rs`.

**The cost.** None known.
