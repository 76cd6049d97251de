"""Faults of the worker processes that an agent keeps from one epoch for the next. They are idle while the run is cancelled."""

import signal
import time

from record.run import wait_for

from . import ailments, stops

# A worker that is harmed before it has been reset is simply killed, which is not the fault that is meant.
RESET_S = 1.5


def idle_workers(machine):
    return ailments.workers(machine.agent.pid)


def while_idle(trial, harm):
    """Gives `harm` the machines that have idle workers, and then resumes the run. False if there were none."""
    if not stops.cancel_and_await_stop(trial):
        return False
    time.sleep(RESET_S)
    if machines := list(filter(idle_workers, trial.cluster.machines)):
        harm(machines)
    trial.run.resume()
    trial.run.advance()
    return bool(machines)


def kill_idle_workers(trial):
    def harm(machines):
        for machine in machines:
            ailments.send(signal.SIGKILL, idle_workers(machine))
        trial.run.note("kill every idle worker", *machines)

    return while_idle(trial, harm)


def pause_idle_workers(trial):
    """They are never woken, so their agents must get rid of them."""
    paused = {}

    def harm(machines):
        for machine in machines:
            paused[machine] = set(idle_workers(machine))
            ailments.send(signal.SIGSTOP, paused[machine])
        trial.run.note("pause every idle worker", *machines)

    in_time = while_idle(trial, harm)
    wait_for("paused workers to be ended", lambda: all(paused[it].isdisjoint(it.processes()) for it in paused))
    return in_time


def kill_the_agent_of_idle_workers(trial):
    """The workers are paused first, so that they cannot end by themselves."""

    def harm(machines):
        machine = trial.draws.choice(machines)
        ailments.send(signal.SIGSTOP, idle_workers(machine))
        machine.agent.kill()
        wait_for("idle workers to die with their agent", lambda: not machine.processes())
        trial.run.note("kill the agent of idle workers", machine)
        machine.start()

    return while_idle(trial, harm)


def await_the_end_of_idle_workers(trial):
    """For when the run has finished. They hold memory, so a cluster at rest must not keep them."""
    wait_for("idle workers to be ended", lambda: not any(map(idle_workers, trial.cluster.machines)))
