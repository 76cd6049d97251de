# A build whose machines keep failing keeps the office

`9d617255` mended this bug. Seed 171054645 showed it. It costs only time.

**How it shows.** Two of four machines run another build, and one of those coordinates. Every worker dies on one of the two, so each epoch fails. The other two would do.

**The cause.** A coordinator gives way to a challenger with as many machines only while it *lacks* something. Here it has machines enough for the copies, and merely fails.

**The test.** Its seed is kept in `testing/simulator/cases`, and must pass.
