# Slow constants stopped a run

**Found by** independent testing of the kernel, with models of its own.

**How it showed.** Healthy workers were killed as they loaded, and each epoch began the work again.

**The cause.** A worker gets more time while the LP that it notes keeps changing, but none was noted while constants were built.

**The fix.** A tile's first LP is noted before its constants are built, whether it is created, loaded or moved.

**The test.** `building_constants_shows_headway_whether_tiles_are_created_or_adopted` in `testing/simulator/tests/limits/visits.rs`.

**The cost.** None.
