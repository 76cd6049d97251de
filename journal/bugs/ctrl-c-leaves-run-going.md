# Ctrl-C during a submission left the run going

The command dropped its submission and sent a cancel, which could arrive first and find no run.

It now waits up to 5 s for a request that is on its way, and then cancels. If the request is still unanswered, a cancel that finds
no run counts as unconfirmed. The test is `ctrl_c_stops_a_run_whose_submission_is_on_its_way`.

**Tried against it.** SIGINT or SIGTERM came at 15 moments, from 10 ms on, to `run`, `resume` and `assign` on a cluster, and no
run went on. One case broke it: a study that was interrupted as it was resumed stopped before it reached the run that a killed
command had left going. It now goes on to that run and cancels it. The test is
`ctrl_c_as_a_study_is_resumed_does_not_pass_over_its_run_on_the_cluster`.
