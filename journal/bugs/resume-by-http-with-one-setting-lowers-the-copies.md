# A resumption that named one setting lowered the copies

**Found by** independent testing of the clients.

**How it showed.** A run with three copies was resumed with `{"settings": {"workers": 3}}`. Its later parts had two copies, and were lost with two disks.

**Cause.** The body was decoded as whole settings, so each absent key took the program's default.

**Fix.** The settings of a resumption are a patch. The coordinator's agent lays it over the run's own, from its entry or else its manifest.

**Test.** `a_resumption_keeps_the_settings_that_it_leaves_out` in `crates/cli/tests/cluster/new_settings.rs`.

**Cost.** One more read of the record. To get a default back, a client must name it.
