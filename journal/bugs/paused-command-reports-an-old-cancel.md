# A paused command took an old cancel for the run's end

**How it showed.** `run` was paused while others cancelled its run and resumed it. It then got Ctrl-C and was continued. It said that the run had been cancelled, and exited with 3, while the run went on.

**The cause.** The answer to its wait for a manifest had lain in its socket since the cancel. It took that for the end, and dropped the cancel that Ctrl-C had begun.

**The fix.** A client that is told of a stop asks once more, and goes on if the run does. That holds for `follow` too. And a Ctrl-C's cancel is seen through, even if the run seems to have stopped for another reason.

**The tests.** `a_command_that_was_paused_and_is_interrupted_stops_a_run_that_was_resumed_meanwhile`, in `crates/cli/tests/end_to_end/stopping.rs`, and `a_stop_that_has_been_lifted_is_not_taken_for_the_end`, in
`crates/cluster/client/tests/manifests.rs`.

**The cost.** One more request at a stop, which is given up after a second.

**Tried against it.** On three real agents, `run` was paused in ten ways while its run was cancelled, resumed, finished or deleted, or its coordinator was killed, and continued with Ctrl-C or without. Nine ended rightly.
If the run had been cancelled and deleted, Ctrl-C said that it might still be going on, since the cancel was refused. That refusal now counts as the run's end, at no cost.
The test is `an_interrupted_command_does_not_say_that_a_deleted_run_may_be_going_on`, in `stopping.rs`.
Someone else has since read that change and found no fault, but ran nothing against it.
