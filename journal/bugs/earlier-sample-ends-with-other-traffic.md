# An earlier build's sample failed `verify`, and its study could end with other traffic than it had judged

**How it showed.** `79c8876` was killed between the last iteration of a 10% sample and `final`. After `resume`, the study said 827 vehicle-hours,
and the trips in `final` took 872. `verify` found a difference in that build's runs of samples, and `resume` could not mend them. A run of `bd93a2d` with an incident
and `output.delays` failed `verify`, `report` and `resume` too, sample or not.

**Cause.** [The rules of the road had changed](sample-understates-a-benefit.md), and a run does not say which it had. A first fix stopped the study if
`final` took another time, which needs `output.delays`, and cost it its iterations.

**Fix.** The earlier rules are kept, as `queues.edition`. What must compute a saved run again tries them in turn, and takes the one that gives the saved rows.
A resumed study drives its last loading in the command until its digest and totals come out, and gives `final` that edition. The total time alone did not
tell two editions apart.

**Test.** Both in `crates/cli/tests/end_to_end/editions.rs`, with digests that the three builds really gave.

**Cost.** `verify` of a sample that really differs runs it up to four times, each to its first difference. Resuming a study after its last iteration takes one to three sequential
loadings more, if it is a sample or has incidents. Every later change of the rules needs an edition. An unfinished run on workers still needs the build that began it. A comparison's
`base` and `project` are not held to its iterations, and its effect does not come from them.

**Tried against it.** The first fix's check refused none of this build's own studies, with an early end, one iteration, only the table of trips, or no delays. No sample was tried. For the `--recompute` that it advises,
see [what that did to a finished study](resume-undoes-an-earlier-study.md).

The editions were tried by their author only. `bd93a2d`, `79c8876` and `04323e0` each made a sample's run, sequentially and on workers, two runs with an incident, a study and a comparison.
All were verified, reported on and resumed. Four of each were mended after a part was removed. Each study, with its `final` removed, ended with both digests that it had had.

**Tried against it again.** Finished samples of all three builds lost their last part, a whole table, the later parts of both tables, or every part. `resume` mended all twelve to their old digests, and the build that had made each verified it.
But [an unfinished comparison could mix two editions](resumed-comparison-mixes-editions.md).

**Tried against it a third time.** `bd93a2d` and `04323e0` each ran a quarter of Chicago Sketch, and were interrupted or killed. Sequential runs were resumed to folders that passed `verify`, and those on workers were refused as another build's.
Where the saved rows fit two editions the later is taken, so a run that `bd93a2d` had barely begun ends as `04323e0` would end it. But [wrong rows could pass as the first edition](wrong-rows-pass-as-the-first-edition.md),
and [a lost part could be made by other rules](mended-run-mixes-editions.md). A run does not record its edition, so one of this build would pass too, if every row and total were an earlier edition's.
