# A slow run is stopped beside one that ends coordinators

**How it shows.** In the simulator, with tasks that take a second and no other fault, a harmless run beside one that ends its coordinator was stopped in five
seeds of six. It was in three with tasks of 0.6 s, and in none with 0.4 s. It says that it has lost coordinators, loses nothing, and `resume` finishes it.

**The cause.** A lost coordinator counts against every run that it had taken up, until the run saves a checkpoint. Suspects take turns so that they can, but
[a turn ends after 6 s](healthy-run-waits-for-another-runs-pieces.md). A run that needs longer then has the deadly one beside it again.

**Why it is open.** No fix has been tried. A turn without an end let slow runs keep others waiting. Turns that grow with the losses might serve both.

**The test.** `a_slow_run_is_not_stopped_beside_one_that_ends_coordinators`, in `testing/simulator/tests/sim/known_bugs.rs`, is expected to fail.
