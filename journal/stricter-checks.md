# Checks that were made strict again

A reading of every change to the tests between `211d5a8e` and `5bfc0b4b` found 45 that had been eased, each for a reason that seemed good at the time.
This page says what became of those about clusters, saved data and costs. The rule was to restore each, or to write one as strict against the present design.

**Two of them had hidden a bug.** Both are open, and each has a test that is expected to fail.

- A listed host that is retired is awaited again after every power cut. `211d5a8e` remembered the declaration in a note on each disk, and its test went with the notes.
- 2,000 incidents take 5 s where one with all their links takes 0.2 s. The time no longer grows with the network, but a command parses its scenario about 300 times, mostly to ask each model whether it takes it.

## Real processes

| check | what had been lost | now |
|---|---|---|
| `a_cluster_that_began_with_copies_of_anothers_disks…`, its power cut | It waited until a catalog had the finish, which hid a lasting 503 | `1360b38a` had already mended that, and removed the wait |
| The same test, its deletion | It could pass before the other cluster's deletion had been seen | It waits until `GET /foreign` shows the deletion, before and after the restart |
| `disks_that_come_back_together_do_not_bring_the_deletion…` | The deleted run's files no longer had to go | They must be in the cluster's own folders before, and leave them |
| `the_disks_keep_their_runs_and_a_deletion_holds…` | It judged only after the old hosts were declared dead | The tombstone's disk alone must end the run's listing and its rows on every agent, and remove its files. Until then each list must name that host as awaited. **Two demands are not restored:** see below |
| `a_host_stays_dead_through_restarts_until_it_is_heard` | It was deleted | `a_listed_host_should_stay_dead_through_restarts_until_it_is_heard` does the same with real agents, and **fails** |
| `an_ipv6_agent_finds_its_folders_in_a_store_under_either_spelling` | It was deleted, though its code stayed | Restored. Of two folders one is served, and the other must be offered for adoption |
| The drawn histories of `uniting_tests.rs` | They went with their code, and the simulator has one fixed id | @W14@ |
| `test_a_return_from_another_etcd_brings_deletions…` | The runs had only to be listed, and an empty list of foreign runs was waited for | Every run must finish with the rows that it had, and no answer of `GET /foreign` may offer anything |
| `patches_that_come_together_all_take_effect…` | Any number of refusals passed | Each patch may be refused twice, once for each rival. A 503 is repeated with the same ticket |
| The tests that begin with an interrupted run | They stopped only a held run, so no checkpoint was on its way | Twelve run under all three kinds of stop, where two did. Six of `unfinished_folders.rs` also run after a stop at full speed, and the sequential one has twelve parts again |
| The tests that send SIGSTOP | None met a process that was partly stopped | `so_does_one_just_as_the_stall_begins` declares a host dead at once after the signal. It takes either answer, and etcd must survive |
| `a_slow_download_comes_to_its_end` and its upload | They ran with a fifth of the real limits | `so_do_both_at_the_real_limits` runs the two side by side, asleep for 35 s |
| The black-box comparison of summaries | It leaves out `core_hours`, so nothing checked that | `test_a_projects_core_hours_are_those_of_its_own_runs` holds them to the runs' own times, and the total to the kernel's count, or on workers to the cores times the wall time |
| The reproducers of time that grew by the square of the network | They became a count of looks in one function | `test_many_tables_cost_no_more_on_a_large_network_than_on_a_small_one` bounds whole commands at two sizes, and fails for both kinds of table on `211d5a8e`. The old bound for incidents **fails**, as `many-incidents-slow-a-runs-start` |

A deleted run's rows are still served while every disk with its tombstone is unheard. Nothing in reach tells that run from a kept one, so to refuse it is to refuse every run whenever a host is down.
[The guarantees](../docs/reference/guarantees.md) say so. The time in which its files go has only the rig's limit of 90 s, since a closer one would fail on a busy machine.

A stop at full speed is not tried where a test needs an exact place, or a tail to damage, or removes all the disks at once and then waits out the whole patience.

## The simulator

@SIM@

## A second reading of two expectations

`a_late_copy_of_a_command_undoes_no_later_one` and the case `late-resumption-after-another-build` demanded that a late repeat of a resumption be refused after a cancel. Since `f68fba93` they demand that it be confirmed.
**That is right.** The first try had taken effect, so 409 told its client something false, and [the API](../docs/reference/http.md#commands) now promises 204. The mark is set only for a command that had been acknowledged before.
What mattered was that the run stays cancelled. The checker still demands that, by when the ticket was read and not by when the repeat came.
The refusal of a late resumption that names no settings is demanded by `a_command_that_is_held_up_undoes_no_later_one`, with real agents.

## Planted bugs

@PLANT@
