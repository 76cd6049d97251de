# A row of zero trips moved every trip to other nodes

**How it showed.** Adding the row `4,4,0` turned 1,250 vehicle-km into 125, and the guess about zones vanished.

**Cause.** The column of `node.csv` was chosen by all the names in the table. One name that was only a node tipped it, and then
too few names fitted both columns for a guess.

**Fix.** Only zones that have trips are evidence. If `node_id` is chosen and any of them is another node by `zone_id`, that is a
guess, so a stray row with trips is not silent either.

**Test.** `a_stray_zone_does_not_move_the_others_in_silence`, in `crates/models/traffic/import/tests/import/zones.rs`.

**Tried against it.** A zero row with a stray destination, with an unknown zone, with ids such as `4.0`, and with a volume of 1e-12
moved nothing. A stray row that has trips, even 0.01 or within one zone, still makes the names mean nodes, with a guess; as zones they
could not be read at all.
