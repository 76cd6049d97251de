"""Machines that answer, but do not do their work."""

from contextlib import ExitStack, contextmanager
from pathlib import Path

from record.run import wait_for

from .episodes import has_work
from .machine import shell


def is_left_out(trial, machine):
    run = trial.run
    status, overview = run.api.ask(f"{run.url(trial.any_machine().url)}/overview")
    working = [it["address"] for it in overview["machines"] if it["workers"]] if status == 200 else []
    return working and machine.name not in working


def do_without(trial, fault, machine, sickness):
    """The machine must be left out, and be given work again once it is well. False if the run finished first."""
    run = trial.run
    with sickness:
        run.note(fault, machine)
        wait_for("a sick machine to be left out", lambda: is_left_out(trial, machine) or run.status()["state"] != "running")
        in_time = run.advance()["state"] == "running"
        run.advance()
    wait_for("a machine that is well again to get work", lambda: has_work(trial, machine))
    return in_time


def await_all_at_work(trial):
    wait_for("every machine to have work", lambda: all(has_work(trial, machine) for machine in trial.cluster.machines))


def kill_a_machines_workers(trial):
    await_all_at_work(trial)
    machine = trial.any_machine()
    return do_without(trial, "keep killing a machine's workers", machine, machine.suffering("dying_workers"))


def starve_a_machines_workers(trial):
    await_all_at_work(trial)
    machine = trial.any_machine()
    return do_without(trial, "give a machine's workers 2% of the time", machine, machine.suffering("starved_workers"))


def hang_a_disk(trial):
    cluster, machine = trial.cluster, trial.any_machine()
    shim = cluster.folder / "hang.so"
    shell(f"cc -shared -fPIC -o '{shim}' '{Path(__file__).with_name('hang.c')}'")
    with cluster.down(machine):
        machine.command = ["env", f"LD_PRELOAD={shim}", *machine.command]
    await_all_at_work(trial)

    @contextmanager
    def hanging():
        (machine.data / "hang").touch()
        yield
        (machine.data / "hang").unlink()

    return do_without(trial, "make a disk hang", machine, hanging())


@contextmanager
def workers_dying_on(machines):
    with ExitStack() as stack:
        for machine in machines:
            stack.enter_context(machine.suffering("dying_workers"))
        yield


def kill_every_machines_workers(trial):
    """No machine is well, so the run must stop."""
    run = trial.run
    run.expect_stop(names=["again and again"], pieces="kept")
    with workers_dying_on(trial.cluster.machines):
        run.note("keep killing every machine's workers")
        stopped = trial.await_stop()
    if stopped:
        run.resume()
    return stopped
