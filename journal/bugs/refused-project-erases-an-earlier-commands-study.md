# A refused project erased an earlier command's study

**Found by** reading the code for the causes of other bugs.

**How it showed.** It took a record that was changed by hand. `resume` found that the project cut trips off, and removed the finished study's files, as a build with stricter rules would have.

**Cause.** Any such refusal abandoned the chain, which is meant to free the folder of a command that has only just begun.

**Fix.** `Chain::abandon` does nothing unless this command made the folder.

**Test.** `a_project_that_this_build_refuses_does_not_cost_an_earlier_commands_folder` in `crates/cli/tests/end_to_end/finished_studies.rs`.

**Cost.** If a command is killed before it can refuse its project, the user removes its folder.
