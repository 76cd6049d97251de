# `--recompute` ruined a study that an earlier build had finished

**How it showed.** `resume --recompute` replaced the iterations of a study of `bd93a2d` or `79c8876` with this build's, and then stopped at `final` with 3, since its rows differed. From then on
no build could finish it, report on it or compare with it.

**The cause.** The new last loading was held to the rows of the old one, [as a resumed run is](sequential-resume-swaps-saved-parts.md), though it had other plans.

**The fix.** The chain remembers its runs' digests through `--recompute`. If any has come out otherwise by the time that it reaches `final`, `base` or `project`, that folder is set aside whole, and made anew.
One more `--recompute` mends a study that was ruined.

**The test.** `a_study_that_comes_out_otherwise_is_computed_again_whole_and_keeps_its_earlier_results`, in `crates/cli/tests/end_to_end/studies.rs`.

**The cost.** The earlier folder takes room until its user removes it. A `final` that had not finished is set aside too. `chain-record.json` has one more key while the chain is computed again.

**Tried against it.** A study and a comparison of `bd93a2d`, of `79c8876` and of this build were each resumed, computed again, reported on and resumed once more. All exited with 0, and this build's kept their digests.
