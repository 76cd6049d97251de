# Copies of a scenario escaped the budget

**How it showed.** Three submissions of 120 MiB at once took a coordinator with 512 MiB to 945 MiB if the bytes were text, to 768 if they were a file,
and to 1,004 if they were a name. Eight such runs at work kept it at 1,016 MiB.

**The cause.** Only the body was counted. Every clone copied the text, the names and the overrides. The body was kept beside what was decoded from it,
each message that carried the scenario was another copy, and a run's job held it to the end.

**The fix.**

- Clones share the text, and names and overrides may have only a 64th of the budget.
- Only the coordinator decodes a large submission, and it then lets go of the body.
- A frame of over 16 MiB is encoded in portions as it is sent.
- A job lets go of its scenario once that is saved, and fetches it if it is needed again.

The three then peaked at 497 and 542 MiB with text, and at 415 and 447 with a file. The eight left the coordinator at 62 MiB.

**The tests.** `the_coordinator_does_not_hold_the_scenarios_of_runs_at_work` and `long_names_and_overrides_are_refused`, in
`crates/cli/tests/cluster/greed.rs`. No test holds the peak, which depends on how the submissions overlap. `a_frame_of_any_size_arrives_as_it_was_sent`
passes with the portions undone, and fails only if they are wrong, as when their header is left out. So `a_huge_frame_is_never_in_memory_whole` was added, which was
seen to fail without them.

**The cost.** That limit. A large submission gets 503 if the coordinator changes after it was decoded, where it was passed on. A message of over 128
KiB on a bulk lane is measured before it is encoded.

The scenarios of runs that start or recover [were mended later](large-scenarios-restart-together.md).

**Tried against it.** Six submissions of 25 MB went to one agent at once. All were accepted within 3 s and finished, and no agent passed 395 MiB. A
run with a scenario of 20 MB lost a follower and its coordinator twice each, and ended with the right digest. A thousand overrides were accepted.
