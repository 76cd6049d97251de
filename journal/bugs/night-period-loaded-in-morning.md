# A night's trips were loaded in the morning

**How it showed.** The table for `1900_0600` left from 06:00 to 09:00, with a note that the settings said so.

**Cause.** A period that did not rise could not be read, and the first period stood in for it.

**Fix.** Such a period runs on into the next day. A listed table whose period cannot be read is refused. A table that the settings
do not list still gets the first of several periods, but as a guess.

**Test.** `a_table_leaves_in_its_own_period_even_across_midnight`, in `crates/models/traffic/import/tests/import/zones.rs`.

**Tried against it.** `2200_0000`, `2200_2400`, `2330_0030` and `2500_2600` were right, and a period of no length was refused. But
`--demand` with another spelling of a listed table's path lost its period, and a table listed for two periods got the first with no
guess. Both are mended, and are in the test.

**Tried again.** A listed table lost its `scale_factor` in silence if that could not be read, or if the user chose the table. The first is
now a guess, and the second is listed as not used. The tests of caveats have both.
