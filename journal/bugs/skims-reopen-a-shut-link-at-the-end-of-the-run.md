# Skims reopened a shut link at the end of the run

**Found by.** Independent testing of verdicts.

**How it showed.** A skim waited until 09:00 for a bridge that was shut until 18:00.

**Cause.** The router's graph cut each closure at `end`, and searches run past that.

**Fix.** The graph keeps whole closures, and skims have no way over a link that is shut for good. Route choice alone ends them one run's length after `end`, since waits of days would swamp the gap.

**Test.** `skims_do_not_wait_for_a_closure_to_end_with_the_run`, in `crates/cli/tests/end_to_end/rules_in_force.rs`.

**Cost.** Edition 5.
