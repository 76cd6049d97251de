# The list of changes called an added link by another link's id

**Found by.** Independent testing of verdicts.

**How it showed.** A ban after `ramp` was listed as "banned after `4`".

**Cause.** Rules took their links' ids from the base, which lacks added links.

**Fix.** The list and its rules ask one function, which knows the project.

**Test.** `an_added_link_is_listed_by_its_own_id` in `crates/cli/tests/end_to_end/measuring.rs`.

**Cost.** None.
