"""What a cluster must remember of its runs, tried with runs that are over in a moment. For when the story's own has finished."""

from base64 import b64encode

from record import catalogue
from record.history import now
from record.run import wait_for

MANY = 36


def insist(request):
    """Repeats a command while the documents say to, and returns whether it was accepted."""

    def look():
        status = request().status
        return status not in (None, 503) and status

    return wait_for("an answer to a command", look) == 204


def submit(trial, run_id, seed, **options):
    return insist(lambda: catalogue.submit_small(trial.run, run_id, seed, **options))


def submit_new(trial, seed=0, **options):
    run_id = catalogue.new_id()
    assert submit(trial, run_id, seed, **options), "a new run was refused"
    return run_id


def cancel(trial, run_id):
    assert insist(lambda: catalogue.cancel(trial.run, run_id)), "a cancel was refused"


def await_work(trial, run_id):
    """Waits until the run is running, and has saved more."""
    counts = set()

    def look():
        entry = catalogue.look_up(trial.run, run_id)
        if entry.status == 200 and entry.answer["state"] == "running":
            counts.add(entry.answer["events_committed"])
        return len(counts) > 1

    wait_for("a run to be at work", look)


def start_endless(trial, **settings):
    run_id = submit_new(trial, overrides=catalogue.ENDLESS, **settings)
    await_work(trial, run_id)
    return run_id


def await_end(trial, run_id):
    """Returns the first answer that the run has ended, or that there is no such run."""

    def look():
        entry = catalogue.look_up(trial.run, run_id)
        return (entry.status == 404 or entry.status == 200 and entry.answer["state"] not in ("queued", "running")) and entry

    return wait_for("a small run to end", look)


def read(trial, run_id):
    if await_end(trial, run_id).status == 200:
        wait_for("a small run's rows", lambda: catalogue.read_small(trial.run, run_id))


def complete_one(trial, seed=0):
    run_id = submit_new(trial, seed)
    read(trial, run_id)
    return run_id


def await_a_complete_list(trial):
    def look():
        entry = catalogue.list_runs(trial.run)
        return entry.status == 200 and not entry.incomplete

    wait_for("a complete list of runs", look)


def cut_power(trial):
    with trial.cluster.down(*trial.cluster.machines):
        trial.run.note("cut the power, with finished runs on the disks")


def remember_many(trial):
    runs = [complete_one(trial, seed) for seed in range(MANY)]
    # The next submission meets a record that is still being filled, and after another cut one that has been filled.
    for read_first in (0, 30):
        cut_power(trial)
        for run_id in runs[len(runs) - read_first :]:
            read(trial, run_id)
        runs.append(complete_one(trial, len(runs)))
        for run_id in reversed(runs):
            read(trial, run_id)
    # This time no submission prods the cluster.
    cut_power(trial)
    await_a_complete_list(trial)
    for run_id in runs:
        read(trial, run_id)


def reuse_an_id(trial):
    run_id = complete_one(trial, seed=1)

    def try_again():
        submit(trial, run_id, seed=1)
        submit(trial, run_id, seed=2)
        submit(trial, trial.run.id, seed=2)
        read(trial, run_id)

    try_again()
    cut_power(trial)
    await_a_complete_list(trial)
    try_again()


def hide_a_run_on_a_late_machine(trial):
    """Of three machines, the first was off during the run, and the second loses its disk."""
    cluster = trial.cluster
    first, second, late = trial.draws.sample(cluster.machines, 3)
    cluster.switch_off(first)
    hidden = complete_one(trial)
    cluster.switch_off(second, late)
    second.wipe()
    trial.run.note("cut the power; the only disk that knows of a run returns late", late)
    began = now()
    with trial.run.unheard(late):
        cluster.switch_on(first, second)
        complete_one(trial, seed=1)
        for _ in range(10):
            catalogue.list_runs(trial.run)
            catalogue.look_up(trial.run, hidden)
    trial.run.history.add("hidden run", began, hidden=hidden)
    late.start()
    await_a_complete_list(trial)
    read(trial, hidden)


def share_the_operators_etcd(trial):
    """Another user of it writes a long history, and then wants the start of it back."""
    etcd = trial.cluster.etcd
    key = {"key": b64encode(b"another user's").decode()}
    first, *_ = [etcd.request("put", **key)["header"]["revision"] for _ in range(1200)]
    for seed in range(3):
        complete_one(trial, seed)
    trial.run.history.add("another user", answer=etcd.request("range", **key, revision=first))


def submit_to_a_lone_machine(trial):
    """Needs the operator's etcd, which would take the run although no second disk can."""
    cluster = trial.cluster
    lone = cluster.coordinator()
    with cluster.down(*cluster.others(lone)):
        # The answer comes once the run's patience is used up.
        patience = {"secs": 5, "nanos": 0}
        entry = catalogue.submit_small(trial.run, catalogue.new_id(), seed=0, agent=lone.url, patience=patience)
        trial.run.history.add("lone request", what="submission", status=entry.status)
    await_a_complete_list(trial)


def cut_power_on_a_submission(trial):
    """The submission was acknowledged, so it must outlive the record and any one disk."""
    cluster = trial.cluster
    coordinator = cluster.coordinator()
    run_id = submit_new(trial)
    with cluster.down(*cluster.machines):
        coordinator.wipe()
        trial.run.note("submit, and at once cut the power and wipe a disk", coordinator)
    await_a_complete_list(trial)
    read(trial, run_id)
