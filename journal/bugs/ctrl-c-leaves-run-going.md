# Ctrl-C during a submission left the run going

The command dropped its submission and sent a cancel, which could arrive first and find no run.

It now waits up to 5 s for a request that is on its way, and then cancels. If the request is still unanswered, a cancel that finds
no run counts as unconfirmed. The test is `ctrl_c_stops_a_run_whose_submission_is_on_its_way`.
