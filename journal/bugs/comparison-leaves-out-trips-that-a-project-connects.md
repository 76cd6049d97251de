# A comparison left out the trips that a project connects

**Found by** a review of the documented limits.

**How it showed.** A link joined a suburb whose 500 trips would overload a bridge, and the verdict was that it has no effect.

**Cause.** The import dropped trips that have no route, and nothing later knew of them.

**Fix.** `network.bin` 10 lists them. As a project is read, they are routed on its roads. If it connects any, there is no verdict, and the doubt `new_trips` gives their number and what to do. A trip that cannot be made has no time in the base, so no saving is defined: driving them in the project alone would count their whole journeys as a cost.

**Test.** `a_project_that_connects_skipped_trips_is_not_judged_without_them` in `end_to_end/verdicts.rs`.

**Cost.** 24 bytes for each kind of skipped trip, and a search from each of their origins for every project. `assign --project` and `day` still do not drive them.
