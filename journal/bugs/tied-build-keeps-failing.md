# A build whose machines keep failing keeps the office

This bug is open, and no fix has been tried. Seed 171054645 showed it. It costs only time.

**How it shows.** Two of four machines run another build, and one of those coordinates. Every worker dies on one of the two, so each epoch fails. The other two would do.

**The cause.** A coordinator gives way to a challenger with as many machines only while it *lacks* something. Here it has machines enough for the copies, and merely fails.

**The test.** `a_build_whose_machines_keep_failing_gives_way_to_one_with_as_many`, in `testing/simulator/tests/sim/known_bugs.rs`, is expected to fail.
