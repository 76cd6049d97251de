# A comparison that another build resumed could mix two editions of the rules

It was found by trying to break [the editions](earlier-sample-ends-with-other-traffic.md), and `04323e0` had it too, at half the size.

**How it showed.** `bd93a2d` was killed between an iteration's loading of the project and that of the base, in a sample. After `resume`, a link that nobody uses saved 2.8 vehicle-hours, give or take 33,
where either build alone finds 0, give or take 7. Nothing warned of it. Two kills of seven did that.

**Cause.** The rest of a comparison was run by this build, so the two halves of that iteration differed in more than the project. So could the two runs that begin
a seed, and the last loadings, from which `base`, `project` and the links' volumes come.

**Fix.** Keeping to the earlier edition would not do, since builds differ in how drivers choose routes too. A chain now notes which build made each run. If another
has left an iteration or a seed's beginning half done, its runs are forgotten and made again, under new ids. The last loadings follow the edition of their iteration, as a study's `final` does.

**Test.** `a_comparison_that_an_earlier_build_left_treats_both_cases_alike`, in `crates/cli/tests/end_to_end/editions.rs`.

**Cost.** Another build repeats up to three runs, or drives each last loading that is left up to four times in the command. The same build repeats nothing, and no longer
looks for a study's edition. `chain-record.json` has one more key, which earlier builds pass over; but they cannot resume a chain whose runs were made again. The build that is noted is the command's, so
an upgrade of a cluster alone, between two runs, goes unseen.

**Tried against it,** by its author only. `bd93a2d`, `04323e0` and `442a910` were each killed at six places in a sample's comparison, and the last at three more on workers. After `resume`, and after a second one,
a link that nobody uses saved just 0, `base` and `project` had one digest, and `base` passed `verify`.

**Tried against it again,** by someone else. `bd93a2d`, `79c8876`, `04323e0` and `442a910` were each killed at eleven places, and the first and last at five more on workers, some with `--keep-iterations` and some before `--recompute`.
A file of the user's was put in `runs`, and in the last run's folders and `project` where those existed. All 54 resumed to a saving of just 0 and kept every such file. A second `resume`, `report`, and `verify` of both cases passed.
