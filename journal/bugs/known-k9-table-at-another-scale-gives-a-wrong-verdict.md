# A project's table lacked the scale of the study's list

**Who found it.** Independent testing of a planning office's work.

**How it showed.** With `scale = 0.92` in the import's list, the same table gave 156 hours for a true 246.

**The cause.** Only the import's options were noted.

**The fix.** That of [a table at another scale](projects-table-is-read-at-another-scale.md), which was made before this reproducer was run again.

**The test.** `only_the_cells_that_differ_change_their_trips_however_the_imported_table_was_read`, and `test_a_scale_that_a_list_stated_is_the_projects_too`.

**The cost.** That of the same fix.
