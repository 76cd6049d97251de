# `resume` rewrote an earlier release's skims

**Found by** independent testing of the operator's tools.

**How it showed.** A finished study of `ca1633c` had 11 of its 1,152 skim times changed by a plain `resume`, with the same digest and no word.

**Cause.** Every `resume` wrote the outputs again, by the present rules.

**Fix.** A finished chain's folder drops any write over an output that is not known to be damaged. See [going-through-again.md](../going-through-again.md).

**Test.** `resume_makes_again_only_what_is_missing` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**Cost.** A file that is missing is still made by the present rules, beside the others.
