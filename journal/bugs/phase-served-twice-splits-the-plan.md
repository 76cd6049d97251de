# A phase that was served twice split its plan

**Found by.** Independent testing, as a lead.

**How it showed.** Each half of the plan was stretched over the whole cycle.

**Cause.** A repeated number was taken to begin another controller's phases.

**Fix.** Phases that serve one node, or that are too short for a cycle and serve none, stay with their controller.

**Test.** `a_phase_may_be_served_twice_in_a_cycle`, in `crates/models/traffic/import/tests/import/gmns_signals.rs`.

**Cost.** None.
