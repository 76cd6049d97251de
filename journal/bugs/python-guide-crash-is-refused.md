# The crash in the Python guide was refused on Lima

It gave Lima's place in degrees, and Lima's files are in feet, so no link passed through the circle. No test ran those lines.

They now use the example's town. The test is `test_the_guides_crash_works_as_it_is_typed`.

**Tried against it.** Only its test was run again, and passed.
