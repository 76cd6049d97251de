# Three more tests failed at a load of 150 to 200

**`a_stopped_folder_holds_every_saved_row_and_its_tail_gives_way_to_a_part`** demanded that `salvage` give exactly a stopped run's files. Since
[a stop takes up no unpublished checkpoint](stopped-run-gains-rows.md), the disks can be further on, as they were in 6 of 29 stops with a checkpoint every millisecond.
`salvage` is promised to give at least the saved rows. The test still demands the same files unless `salvage` names a later GVT, and then at least as many rows, all exact.

**`every_agent_answers_every_question_and_only_with_the_token`** demanded two URLs for each part. A [starved machine](tests-blame-a-starved-machine.md) had been left
out and had joined again, so some parts had three. It now allows one more for each machine that has logged starvation.

**`no_process_outlives_a_signal_not_even_a_paused_one`** failed once after SIGHUP, and that is unexplained. Either the exit code was not 3, or a process was still there, or
its id had passed to another. It passed 80 times more under load. Its demand is unchanged, and its message now says which half failed.

**Tried against it.** By reading only. A second reader [found both old demands wrong](../replaced-tests.md#changed-with-the-fixes-of-listed-bugs), and the new ones
as strict unless the disks were ahead or a log shows starvation.
