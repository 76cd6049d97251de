# Tests blamed the system for a machine that other tests had starved

Two tests of `intruders.rs` each failed once in 50 runs on an overloaded machine. They demand that an attack starts no new epoch. But a
machine that gets under a tenth of a core rightly calls itself sick. It is then left out, or gives up office if it coordinates, and
either starts an epoch. With one machine paused for 70 ms in every 74, five runs in six of those two tests and
`garbage_and_silence_on_every_port_cost_the_run_nothing` failed.

The tests were wrong, and were replaced:

- Their runs now keep three copies on three machines, so a starved machine is needed and stays.
- The epoch must still be the same, unless a log shows that a coordinator left office for starvation. Then each such change of
  coordinator allows one recovery, and no more.
- A sickness used to show as a new epoch, and now would not. So any sickness but starvation fails the test by itself.

Under the same pauses the new tests passed twelve runs in twelve. A machine fell sick in four of them, and in one it was the coordinator.
`one_run_follows_another_and_a_cancelled_one_resumes_on_more_workers` and `test_a_local_run_is_watched_through_a_failure` demanded no
recovery likewise, and were changed likewise. The second now also demands that the page names the worker's exit.

The same demand in `pacing.rs` stays as it is: that run has two machines, so neither can be left out or spared from office.

Two ways to fail by chance remained, and [are mended](handover-closes-the-port-under-test.md).

At a load of 150 on 32 cores, two more tests failed in one run, each because a starved machine had been left out: they count the workers or machines at a run's end.
Those runs now keep a copy on every machine too, and so do two in `a_lone_run_has_every_machine_and_those_that_waited_share_them_out`. No demand has changed.
`a_new_machine_joins_and_gets_work` then failed likewise. It still demands work on the new machine, and may end on one machine fewer for each that has logged starvation.
And `losing_every_holder_of_a_piece_stops_the_run_until_it_is_recomputed` once waited so long for its first victim to die that the second made a new copy. It now kills both together.

**Tried against it.** By reading only. A second reader [found them as strict](../replaced-tests.md#changed-with-the-fixes-of-listed-bugs) unless a log shows
starvation. An attack that itself starved a machine would be excused.
