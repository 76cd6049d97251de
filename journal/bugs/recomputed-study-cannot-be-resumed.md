# A study that stopped in `--recompute` could not be resumed

If it stopped just before its last loading, `resume` said that every checkpoint was lost. The agents did not know the new run yet,
and the rows of the one that it replaces, in `final/`, were taken for a sign that it had begun.

After `--recompute` such a run is now submitted. The test is `a_recomputation_that_stops_just_before_its_last_loading_is_resumed`.

**Tried against it.** `resume --recompute` of a local study was killed at eight moments in its first 0.4 s, which were not aimed at its last
loading. Each time `resume` finished with the same digest, and set nothing aside.
