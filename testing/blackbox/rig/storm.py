"""Faults that overlap and wait for nothing, on listed and unlisted machines alike."""

import os
import signal
import time
from contextlib import ExitStack, suppress

from record.history import now


class Storm:
    def __init__(self, cluster, history, draws):
        self.cluster, self.history, self.draws = cluster, history, draws

    def blow(self, seconds):
        end = now() + seconds
        while now() < end:
            with ExitStack() as faults:
                untouched = self.draws.sample(self.cluster.machines, len(self.cluster.machines))
                for _ in range(self.draws.randint(1, 2)):
                    if len(untouched) >= 2:
                        self.strike(self.draws.choice(self.FAULTS), faults, untouched)
                    time.sleep(self.draws.uniform(0.3, self.draws.choice([3, 12])))
            time.sleep(self.draws.uniform(1, 6))

    def strike(self, fault, faults, untouched):
        coordinator = self.cluster.describe(untouched[0]).get("coordinator")
        if self.draws.random() < 0.4:
            untouched.sort(key=lambda machine: machine.name == coordinator)
        machine, began = untouched.pop(), now()
        fault(self, faults, machine, untouched)
        self.cluster.count_etcd_members(began)
        self.history.add("fault", began, name=fault.__name__.replace("_", " "), machine=machine.name)

    def kill_workers(self, faults, machine, untouched):
        self.kill(self.cluster.describe(machine).get("worker_pids", []))

    def kill_an_etcd_member(self, faults, machine, untouched):
        self.kill(filter(None, [self.cluster.describe(machine).get("etcd_pid")]))

    def switch_off(self, faults, machine, untouched):
        faults.enter_context(self.cluster.down(machine))

    def cut_the_power_and_leave_some_off(self, faults, machine, untouched):
        """As many stay off as may, if the rest are to form an etcd."""
        members = self.cluster.machines[: self.cluster.etcd_members]
        needed = [other for other in untouched if other in members][: len(members) // 2 + 1]
        late = [machine, *(other for other in untouched if other not in needed and self.draws.random() < 0.8)]
        self.cluster.switch_off(machine, *untouched)
        self.cluster.switch_on(*(other for other in untouched if other not in late))
        faults.callback(self.cluster.switch_on, *late)
        untouched.clear()
        time.sleep(self.draws.uniform(0, 25))

    def pause(self, faults, machine, untouched):
        faults.enter_context(self.cluster.paused(machine))
        # While a host lacks its member, the agents take a pause of another for its death.
        faults.callback(self.count_members_without, [machine], now())

    def cut_off(self, faults, machine, untouched):
        faults.enter_context(self.cluster.cut([machine], untouched, both_ways=self.draws.random() < 0.7))
        faults.callback(self.count_members_without, [machine], now())

    def cut_some_links(self, faults, machine, untouched):
        others = [untouched.pop() for _ in range(min(len(untouched), self.draws.randint(1, 2)))]
        faults.enter_context(self.cluster.cut([machine], others))
        faults.callback(self.count_members_without, [machine, *others], now())

    def fill_a_disk(self, faults, machine, untouched):
        faults.enter_context(self.cluster.full(machine))
        faults.callback(self.cluster.count_etcd_members, now())

    FAULTS = [kill_workers, kill_an_etcd_member, switch_off, *[cut_the_power_and_leave_some_off] * 2]
    FAULTS += [pause, cut_off, cut_off, cut_some_links, fill_a_disk]

    def count_members_without(self, machines, began):
        members = [machine for machine in self.cluster.machines if machine.runs_etcd()]
        if not self.cluster.etcd and len(members) < self.cluster.etcd_members and set(members) & set(machines):
            self.cluster.on_record_lost(began)

    def kill(self, processes):
        for process in processes:
            with suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
