# A command panicked on a request whose inputs were another's (partly open)

**How it showed.** With another comparison's `base/run.json`, `report` exited with 101. A `resume` that had a part to mend withdrew the summary first, and then did the same.

**The cause.** That request names plans which the folder's `scenario-files.bin` does not hold, and a model cannot go on without its input. `report` came to run the model once it
[held a scenario to its rows](copied-run-takes-anothers-scenario.md).

**The fix.** A request is refused with 2, before anything changes, if it names none of the runs that come with it, or if the folder's marks show that its files are gone. A chain still replaces the request of a run that has not finished. It costs nothing.

**The test.** `a_chains_run_whose_inputs_are_not_its_requests_is_refused`, in `crates/cli/tests/end_to_end/whole_answers.rs`.

**Tried against it.** At `480b695`, a run, a study's `final` and both halves of a comparison were given another's request or files, or their files were removed, emptied or cut. Of 165 commands in folders of `442a910`, 153 were refused,
3 gave the true digest, and **9 still panicked**. In folders of `bd93a2d`, 18 did. In each, the request names an earlier run and the files bring none at all: a chain's run had a plain run's `scenario-files.bin`, or
a plain run of `bd93a2d` had a chain's `run.json`. `resume` withdrew the summary first. None gave a wrong answer.

**What is open.** Those cases, for which no fix has been tried. Only a model knows which of its settings name a run. `a_chains_run_with_the_files_of_a_plain_one_is_refused` is expected to fail.
