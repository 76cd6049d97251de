"""The faults. Each episode breaks something, holds it broken until the run has reacted, and mends it."""

import os
import signal
from contextlib import suppress

from record import commands
from record.history import now
from record.run import wait_for

from . import small_runs


def kill_child(trial, name, children):
    def hit():
        machine = trial.any_machine()
        for process in children(trial.cluster.describe(machine)):
            with suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
                return [machine]
        return trial.run.status()["state"] != "running" and trial.cluster.machines

    began = now()
    victims = wait_for(f"a chance to {name}", hit)
    trial.cluster.count_etcd_members(began)
    trial.run.endure(name, *victims)


def kill_worker(trial):
    kill_child(trial, "kill a worker", lambda agent: agent.get("worker_pids", []))


def kill_etcd_member(trial):
    kill_child(trial, "kill a supervised etcd member", lambda agent: filter(None, [agent.get("etcd_pid")]))


def kill_agent(trial):
    machine, began = trial.any_machine(), now()
    machine.agent.kill()
    wait_for("an agent's children to die with it", lambda: not machine.processes())
    trial.cluster.count_etcd_members(began)
    trial.run.endure("kill an agent", machine)
    machine.start()


def kill_coordinator(trial):
    machine = trial.cluster.coordinator()
    with trial.cluster.down(machine):
        trial.run.endure("kill the coordinator", machine)


def kill_during_recovery(trial):
    first = trial.cluster.coordinator()
    with trial.cluster.down(first):
        second = wait_for("a new coordinator", lambda: {trial.cluster.coordinator()} - {first}).pop()
        with trial.cluster.down(second):
            trial.run.note("kill the coordinator, and then its successor", first, second)


def kill_all(trial):
    with trial.cluster.down(*trial.cluster.machines):
        trial.run.note("kill every machine at once")


def pause_machine(trial):
    machine = trial.any_machine()
    with trial.cluster.paused(machine):
        trial.run.endure("pause a machine", machine)


def pause_coordinator(trial):
    machine = trial.cluster.coordinator()
    with trial.cluster.paused(machine):
        trial.run.endure("pause the coordinator", machine)


def cut_off_coordinator(trial):
    machine = trial.cluster.coordinator()
    with trial.cluster.cut([machine], trial.cluster.others(machine)):
        trial.run.endure("cut off the coordinator", machine)


def cut_off_machine(trial):
    machine = trial.any_machine()
    with trial.cluster.cut([machine], trial.cluster.others(machine)):
        trial.run.endure("cut off a machine", machine)


def cut_one_way(trial):
    one = [trial.any_machine()]
    senders, receivers = trial.draws.sample([one, trial.cluster.others(*one)], 2)
    with trial.cluster.cut(senders, receivers, both_ways=False):
        trial.run.endure("cut one way", *one)


def cut_one_link(trial):
    first, second = trial.draws.sample(trial.cluster.machines, 2)
    with trial.cluster.cut([first], [second]):
        trial.run.endure("cut the link between two machines", first, second)


def add_machine(trial):
    machine = trial.cluster.add_machine()
    trial.run.note("add a machine", machine)
    wait_for("the new machine to get work", lambda: has_work(trial, machine))


def has_work(trial, machine):
    return trial.cluster.describe(machine).get("worker_pids") or trial.run.status()["state"] != "running"


def kill_operators_etcd(trial):
    etcd = trial.cluster.etcd
    first, *rest = trial.draws.sample(etcd.members, len(etcd.members))
    etcd.kill(first)
    trial.run.endure("kill one of the operator's etcd members")
    for member in rest:
        etcd.kill(member)
    trial.run.note("kill all of the operator's etcd")
    for member in etcd.members:
        etcd.start(member)


def return_with_empty_disk(trial):
    machine = trial.any_machine()
    with trial.cluster.down(machine):
        machine.wipe()
        trial.run.endure("lose a machine, which returns with an empty disk", machine)


def return_with_old_disk(trial):
    machine = trial.cluster.coordinator()
    with trial.cluster.paused(machine):
        machine.back_up()
    trial.run.advance()
    with trial.cluster.down(machine):
        machine.restore()
        trial.run.endure("lose a machine, which returns with an old disk", machine)


def return_with_corrupt_disk(trial):
    machine = trial.any_machine()
    with trial.cluster.down(machine):
        for path in sorted(machine.data.rglob("*")):
            if path.is_file() and (size := path.stat().st_size):
                with open(path, "r+b") as file:
                    file.seek(trial.draws.randrange(size))
                    file.truncate() if trial.draws.random() < 0.5 else file.write(b"garbage!")
        machine.damaged_at = now()
    trial.run.endure("damage every file of a machine", machine)


def fill_disk(trial):
    machine = trial.any_machine()
    began, costs_the_record = now(), trial.cluster.lacks_etcd_majority(without=machine)
    with trial.cluster.full(machine):
        trial.run.endure("fill a disk", machine)
    if costs_the_record:
        trial.cluster.on_record_lost(began)


def reuse_the_folder(trial):
    run = trial.run
    commands.execute(run, "run", *trial.arguments, "--out", run.results, *run.cluster, expected=2)
    commands.execute(run, "status", *run.address, expected=0)
    trial.run.note("run into a folder that is taken")


def salvage(trial):
    with trial.cluster.down(*trial.cluster.machines):
        trial.run.note("kill every machine at once, and salvage")
        trial.salvage_without_each_disk()


def harm_an_earlier_run(trial):
    """A finished run must be served and repaired without waiting for others to end, of which one never does."""
    trial.finish_run()
    earlier = trial.run
    trial.start_run()
    endless = small_runs.start_endless(trial, runs_at_once=2)
    trial.run.advance()
    with trial.cluster.down(*trial.cluster.machines):
        trial.cluster.machines[0].wipe()
        trial.run.note("kill every machine and wipe one, with an earlier run on the disks")
    earlier.await_copies()
    small_runs.await_work(trial, endless)
    small_runs.cancel(trial, endless)
