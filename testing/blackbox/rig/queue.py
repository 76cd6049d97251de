"""Small runs that wait for their turn behind one that never ends."""

from . import small_runs

# Long enough for lists to show each run in its turn. It does not change the rows.
BRIEF = ["phold.work_ns=2_000_000"]
ANOTHER_SIZE = ["phold.lps=5000", "phold.end=1_000_000"]


def keep_the_queue_through_faults(trial):
    cluster, run = trial.cluster, trial.run
    alone = {"runs_at_once": 1, "machines": 1}
    first = small_runs.start_endless(trial, **alone)
    waiting = [small_runs.submit_new(trial, seed, overrides=BRIEF, **alone) for seed in range(4)]
    small_runs.await_end(trial, small_runs.submit_new(trial, overrides=ANOTHER_SIZE, **alone))
    cancelled = waiting[1]
    small_runs.cancel(trial, cancelled)

    coordinator = cluster.coordinator()
    with cluster.down(coordinator):
        run.note("kill the coordinator, with runs in the queue", coordinator)
        waiting.append(small_runs.submit_new(trial, len(waiting), overrides=BRIEF, **alone))
    with cluster.down(*cluster.machines):
        run.note("cut the power, with runs in the queue")
    waiting.append(small_runs.submit_new(trial, len(waiting), overrides=BRIEF, **alone))
    run.history.add("queue", runs=[first, *waiting])
    small_runs.await_work(trial, first)
    run.history.add("at work")

    small_runs.cancel(trial, first)
    small_runs.await_end(trial, waiting[0])
    with cluster.down(*cluster.machines):
        run.note("cut the power while the queue is being served")
    for run_id in waiting:
        if run_id != cancelled:
            small_runs.read(trial, run_id)
    assert small_runs.await_end(trial, cancelled).answer["state"] == "stopped", "a cancelled run was started"
