# `resume` undid a study that an earlier build had finished

**How it showed.** `79c8876` ended three studies after one iteration. `resume` iterated each further, discarded the plans that a comparison
needs, marked it as stopped, and exited with 2 because `final` was "in the way". In three other studies it rewrote the steps that the iterations had taken.

**Cause.** A study is resumed by going through it again, and each choice was made afresh. [The rule for full links](study-converges-behind-a-short-bottleneck.md)
had changed both when a study ends and how large its steps are.

**Fix.** Whether a study went on after an iteration is read from the chain's record, or from a `final` that was begun. The steps are read from `study.json`.
The three now keep their digests and files. They are judged by the present rule, so they say that they did not converge.

**Test.** `a_study_that_ended_by_other_rules_is_resumed_to_the_same_end`, in `crates/cli/tests/end_to_end/studies.rs`. The six studies were resumed again by hand.

**Cost.** None. A comparison has no such record of its steps, so the column `step` of one that changed builds is the later build's reckoning.

**Tried against it.** Two finished studies each of `bd93a2d`, `79c8876` and `04323e0` were resumed, also after a resumption that was interrupted or killed, and two after losing `final` or its summary. Ten more were
stopped at random. All kept their digests and hours. But Ctrl-C or a kill of a resumption changed the column `step`, and edited steps were believed. And at `04323e0` **`resume --recompute` ruined a finished study** of either earlier build:
it replaced the iterations, stopped at `final`, and no build could finish it afterwards.

[That is mended](recompute-ruins-an-earlier-builds-study.md), and so are the steps. `study.json` now stands until its iterations have been gone through again, and one that fails its checksum gives no steps. The test is
`a_resumption_neither_takes_edited_steps_nor_cuts_a_studys_record_short`.
