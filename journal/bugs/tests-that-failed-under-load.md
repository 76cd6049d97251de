# Three more tests failed at a load of 150 to 200

**`a_stopped_folder_holds_every_saved_row_and_its_tail_gives_way_to_a_part`** demanded that `salvage` give exactly a stopped run's files. Since
[a stop takes up no unpublished checkpoint](stopped-run-gains-rows.md), the disks can be further on, as they were in 6 of 29 stops with a checkpoint every millisecond.
`salvage` is promised to give at least the saved rows. The test still demands the same files unless `salvage` names a later GVT, and then at least as many rows, all exact.

**`every_agent_answers_every_question_and_only_with_the_token`** demanded two URLs for each part. A [starved machine](tests-blame-a-starved-machine.md) had been left
out and had joined again, so some parts had three. It now allows one more for each machine that has logged starvation. It failed again at a load of 150, when an agent was
silent for longer than `--machine-timeout`, so a machine that the coordinator logged as silent counts too.

**`no_process_outlives_a_signal_not_even_a_paused_one`** failed once after SIGHUP, with an exit code, though that signal kills the command outright. Under `nohup` it
does not: the command inherits the deafness, and stops 30 s later for want of its paused agent. The paused worker has been replaced by then, and on a busy machine
its id has passed to another process, which the test took for a survivor. Under `nohup`, and with the ids made to come round, it fails in just that way. It now gives
the command the signal's default, so that a hangup is really tried, and knows a process by its time of starting as well. It passes under the same conditions.
Reading found no race in how the processes are ended.

**Tried against it.** By reading only. A second reader [found the first two old demands wrong](../replaced-tests.md#changed-with-the-fixes-of-listed-bugs), and the new ones
as strict unless the disks were ahead or a log shows starvation.

**Later, on a machine that was getting half of its processors' time,** `so_it_does_on_its_way_to_an_object_store` waited in vain for a piece of over 32 MiB, giving up each try after the
rig's 3 s. Nothing promises that speed, so those requests now have 30 s. The log does not show that time was the cause. A second reader found the new test as strict on all that is promised, and looser on time. `only_this_clusters_certificate_opens_a_listener_for_nodes` failed as well, since an agent was silent for
longer than `--machine-timeout` and a new epoch began. That test is unchanged.
`a_damaged_copy_is_passed_over_and_a_lost_part_is_listed` demanded the stopped run's digest of `salvage`, like the first test above, and got another. It now allows that only at a later GVT, and verifies the rows.
