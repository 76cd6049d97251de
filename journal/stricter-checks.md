# Checks that were made strict again

A reading of every change to the tests between `211d5a8e` and `5bfc0b4b` found 45 that had been eased, each for a reason that seemed good at the time.
This page says what became of those about clusters, saved data and costs. The rule was to restore each, or to write one as strict against the present design.

**One of them had hidden a bug, which is open.** 2,000 incidents take 5 s where one with all their links takes 0.2 s. The time no longer grows with the network, but a command parses its scenario about 300 times, mostly to ask each model whether it takes it.

## Real processes

| check | what had been lost | now |
|---|---|---|
| `a_cluster_that_began_with_copies_of_anothers_disks…`, its power cut | It waited until a catalog had the finish, which hid a lasting 503 | `1360b38a` had already mended that, and removed the wait |
| The same test, its deletion | It could pass before the other cluster's deletion had been seen | It waits until `GET /foreign` shows the deletion, before and after the restart |
| `disks_that_come_back_together_do_not_bring_the_deletion…` | The deleted run's files no longer had to go | They must be in the cluster's own folders before, and leave them |
| `the_disks_keep_their_runs_and_a_deletion_holds…` | It judged only after the old hosts were declared dead | The tombstone's disk alone must end the run's listing and its rows on every agent, and remove its files. Until then each list must name that host as awaited. **Two demands are not restored:** see below |
| `a_host_stays_dead_through_restarts_until_it_is_heard` | It was deleted | Written again with real agents, it failed, and **the old demand was wrong:** see below. `test_a_retired_host_is_awaited_after_a_power_cut_since_it_may_have_come_back` demands the opposite |
| `an_ipv6_agent_finds_its_folders_in_a_store_under_either_spelling` | It was deleted, though its code stayed | Restored. Of two folders one is served, and the other must be offered for adoption |
| The drawn histories of `uniting_tests.rs` | They went with their code, and the simulator has one fixed id | `a_disk_keeps_each_clusters_runs_through_changes_of_hosts_absences_and_erasures` draws 1,000 starts of one disk. `test_a_cluster_keeps_its_id_its_runs_and_its_deletions` draws whole clusters, but erases no disk. **The simulator still has one id** |
| `test_a_return_from_another_etcd_brings_deletions…` | The runs had only to be listed, and an empty list of foreign runs was waited for | Every run must finish with the rows that it had, and no answer of `GET /foreign` may offer anything |
| `patches_that_come_together_all_take_effect…` | Any number of refusals passed | Each patch may be refused twice, once for each rival. A 503 is repeated with the same ticket |
| The tests that begin with an interrupted run | They stopped only a held run, so no checkpoint was on its way | Twelve run under all three kinds of stop, where two did. Six of `unfinished_folders.rs` also run after a stop at full speed, and the sequential one has twelve parts again |
| The tests that send SIGSTOP | None met a process that was partly stopped | `so_does_one_just_as_the_stall_begins` declares a host dead at once after the signal. It takes either answer, and etcd must survive |
| `a_slow_download_comes_to_its_end` and its upload | They ran with a fifth of the real limits | `so_do_both_at_the_real_limits` runs the two side by side, asleep for 35 s |
| The black-box comparison of summaries | It leaves out `core_hours`, so nothing checked that | `test_a_projects_core_hours_are_those_of_its_own_runs` holds them to the runs' own times, and the total to the kernel's count, or on workers to the cores times the wall time |
| The reproducers of time that grew by the square of the network | They became a count of looks in one function | `test_many_tables_cost_no_more_on_a_large_network_than_on_a_small_one` bounds whole commands at two sizes, and fails for both kinds of table on `211d5a8e`. The old bound for incidents **fails**, as `many-incidents-slow-a-runs-start` |

A listed host that is retired is awaited again after every power cut, where `211d5a8e` remembered the declaration. We first took that for a bug. But the host may have come back and taken a run,
and the one other host that knew of its return may then have lost its disk. A third disk's old word would make the list complete without that run.

A deleted run's rows are still served while every disk with its tombstone is unheard. Nothing in reach tells that run from a kept one, so to refuse it is to refuse every run whenever a host is down.
[The guarantees](../docs/reference/guarantees.md) say so. The time in which its files go has only the rig's limit of 90 s, since a closer one would fail on a busy machine.

A stop at full speed is not tried where a test needs an exact place, or a tail to damage, or removes all the disks at once and then waits out the whole patience.

## The simulator

Three of its checks stayed eased for a while. Stricter ones were written, and passed 2,000 seeds and all but one of the simulator's tests at `5b866de6`. There was no time to try them after the fixes to the queue and to commands, so they were merged only later.

| check | what it excused | the stricter one |
|---|---|---|
| The queue's, in `world/sharing.rs` | Any new allotment of a lower run, and any wait while a higher run is unfinished | A new allotment only after a higher run was placed on its machines, and a wait only while higher runs hold machines that it needs |
| The rule that acknowledged settings hold | The loss of a key, if any later command named it | Only if that command was not refused as overtaken, and its own values are in force |
| `owed_a_hearing` | A guest that started while the register failed, for 8 s after that works again | It is owed a hearing as soon as the record names it |

The last failed the kept case `guest-returns-under-an-unknown-record`: just after a coordinator takes office, a list omits a run and does not say that it is incomplete, though the record names the guest that has it.
[The product was wrong](bugs/list-omits-the-run-of-a-returning-guest.md).

## A second reading of two expectations

`a_late_copy_of_a_command_undoes_no_later_one` and the case `late-resumption-after-another-build` demanded that a late repeat of a resumption be refused after a cancel. Since `f68fba93` they demand that it be confirmed.
**That is right.** The first try had taken effect, so 409 told its client something false, and [the API](../docs/reference/http.md#commands) now promises 204. The mark is set only for a command that had been acknowledged before.
What mattered was that the run stays cancelled. The checker still demands that, by when the ticket was read and not by when the repeat came.
The refusal of a late resumption that names no settings is demanded by `a_command_that_is_held_up_undoes_no_later_one`, with real agents.

## Planted bugs

They were planted several at a time in unoptimised builds, where their checks are apart.

| mechanism | planted bug | caught by |
|---|---|---|
| Adoption that is all or nothing | `adopt-an-entry-before-its-pieces`, `forget-an-adoption-under-way` | `a_power_cut_at_any_write_leaves_each_run_wholly_adopted…` |
| Adopted deletions | `adopt-a-deletion-despite-a-hold` | `a_deletion_is_adopted_only_if_it_had_seen…` |
| Reminders | `adopt-a-deletion-despite-a-reminder` | `a_command_that_changes_nothing_keeps_a_run_from_a_deletion…` |
| The choice of a home folder | `serve-a-restored-backup`, `serve-a-blank-folder`, `miss-an-escaped-folder` | One test each in `saved/tests.rs` |
| `retire` | `declare-a-living-host-dead` | `a_host_that_still_answers_cannot_be_declared_dead` |
| | `await-a-retired-machine-again` | `dead_machines_are_shown_and_awaited_until…` |
| Moving a tile by replay | `leave-an-event-out-of-a-script` | The audit, in `phold_with_massed_ties` |
| Making lost inputs again | `take-a-remade-run-on-trust` | `it_stops_if_that_input_comes_out_otherwise`, which is new: nothing had tried that comparison |

The roll call already has `call-no-roll` and `ignore-answers-to-the-roll`.

**A third for it was missed,** and is not kept. With `take_roll` asking none of the machines that a parent cannot reach, `a_loss_is_noticed_sooner_than_spaced_heartbeats_could_show_it` still passes.
So that test does not need this step, and it is not known whether any other does.

## Tests that the fixes made wrong

- `nothing_that_either_side_saved_is_lost_when_they_meet_again` froze three hosts and declared them dead, which is now refused. It first fills their ports' queues, so that they are as silent as behind a cut. Its demands are the same.
- Two tests in `whole_answers.rs` demanded that `resume` of a study refuses another study's `final/run.json`. That cannot be told from a damaged one, which is now mended. They demand that the other's files are set aside,
  that the scenario and the digest are the study's own, and that it verifies. The other commands must still refuse.
- `a_used_id_takes_no_other_scenario_before_or_after_the_register_is_lost` cuts the power after 200 ms, since its first refusal now waits for a write. It also tries the old moment, and demands one refusal there.
- `test_a_change_of_hosts_keeps_every_kind_of_run` removes a host in the very upgrade from `9ef12375`, which is now awaited as `first-hosts:ID`. It demands that the list is incomplete, and retires that name. To declare the host itself dead should be enough, and is not.

A second reader, who wrote none of these, judged them so.

| change | judgement |
|---|---|
| The split | **As strict.** Only the way to the split has changed, and `test_hosts_that_are_only_paused_cannot_be_retired` demands the refusal that made it necessary |
| Another study's request | **As strict.** What mattered was that no other's scenario is taken, and they now also demand the study's own, and that nothing is destroyed |
| The used id | **Right, but looser at the old moment.** That counts a refusal of either submission, so it does not prove that the second was the one |
| `first-hosts:ID` | **It was too loose:** any failure of `runs` passed. It must now exit with 1 and name the placeholder. The extra step is a cost to users, and no easing |
| The repair that turns from a slow disk, which is an expected failure if half the parts stay | **Eased, for an open bug.** It still fails if the repair never turns, but one that left all the parts but one would pass as expected. It failed in none of three runs on crowded cores |
| Resumed skims, compared without Parquet's footer | **Eased, and it hid a flaw,** which [is mended](bugs/study-never-finishes-if-its-skims-outlast-the-deadline.md). Whole files are compared again |

## Tests that rested on the machine's speed

No second reader has checked these.

- `a_comparison_and_a_ranking_give_their_figures_so_far_and_no_verdict` gave each command 12 s, and demanded some figures and then newer ones. Its failure was [a bug](bugs/slow-disk-costs-a-stop-its-figures.md), but a slow machine could have failed it too.
  It now reads from the command's own lines how far each search came, and demands the figures of that very step. The deadline starts at 4 s, and is doubled only while those lines show no new step. It has two seeds in place of five.
- `a_study_winds_up_in_time_for_its_outputs_and_can_go_on` left the study about 3 s for its outputs, which a burst of other work could take. Holds now make its first iteration and its last loading take 7 s each, and it has over 20 s to spare.
  It no longer shows that the allowance is enough at the town's own pace.
- `a_speed_outlasts_its_agent_changes_no_result_and_is_corrected_by_runs` demanded that an agent's file still had the speed that it was given. An agent rightly lowers that to 35% while other programs fill its cores, so the test takes exactly that too.
  Its run must still end within 90 s, and did not in five of seven tries with three copies and a compiler on two cores. It has eight cores to itself in `scripts/test.sh`, and takes 29 s there.

## A second reading of the changes that came with loans and siblings

| test | judgement |
|---|---|
| A comparison's and a ranking's deadline | Stricter on the figures. It no longer shows progress within 12 s, or five seeds |
| A study's deadline | **Weaker.** Holds set its pace, so it no longer shows that the time allowed for the outputs suffices at the town's own pace |
| The planner's bounds on neighbours | Weaker, since loans add links by design. The new bounds were set after the figures were seen |
| Tiles that must fetch inputs | Justified, but it no longer covers the default start |
| The seeds' mark of a new grid | Justified. It is now demanded only of runs that are twelve times as long |
| A speed that outlasts its agent | Rightly corrected. It would miss a needless drop to exactly 35% |
| The repair that turns from a slow disk | Its first form is as strict as before. **The second cannot fail for not turning,** so it does not guard its fix |
