# Two builds contend for the office (open)

**How it showed.** In seed 100804882 two hosts ran each build. They took turns in office, and the build that was left there stopped a run for pieces that the other had.
In seed 100805494 the builds kept replacing each other, and the checker found a minority in office for too long. The first fails at `79c8876` too. The second does not, but its timing differs there.

**The cause** has not been traced, and no fix has been tried. Nothing is lost, and `resume` finishes a run that stopped.

**The tests.** `a_build_that_ties_leaves_a_run_to_the_one_that_has_its_pieces` and `a_minority_build_does_not_keep_coming_back_to_office`, in
`testing/simulator/tests/sim/known_bugs.rs`, are expected to fail.
