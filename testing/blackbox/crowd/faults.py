"""The faults, each of which is written to the record with its beginning and its end."""

import random
import signal
import threading
import time
import traceback
from contextlib import contextmanager

from clients import Client
from rig import now, poll
from stage import (
    clock,
    cluster,
    faults_stop,
    machines,
    note,
    options,
    weights,
)


class Faults:
    """Each method is one fault, from its beginning to its cure. No disk is harmed unless the cluster says that all copies are made."""

    busy, lock, disk_lock, backups = set(), threading.Lock(), threading.Lock(), {}

    def __init__(self, name):
        self.random, self.client = random.Random(f"{options.seed} {name}"), Client(name)

    def coordinator(self):
        return cluster.named(cluster.ask(self.random.choice(cluster.up() or machines), "/agent", timeout=1).body.get("coordinator"))

    def victim(self, among=None):
        among, leader = among or machines, self.coordinator()
        return leader if leader in among and self.random.random() < 0.45 else self.random.choice(among)

    def a_while(self):
        time.sleep(self.random.choice([0.2, 0.6, 1.5, 3, 3, 5, 9]) * self.random.uniform(0.8, 1.2))

    @contextmanager
    def fault(self, what, victims, **fields):
        with self.lock:
            if self.busy & set(victims):
                raise BlockingIOError
            self.busy.update(victims)
        began, leader = clock(), self.coordinator()
        cluster.say(what, victims, fields or "", "coordinator", leader)
        try:
            yield fields
        finally:
            note("fault", what=what, t0=began, t1=clock(), machines=[m.number for m in victims], coordinator=leader and leader.number, **fields)
            self.busy.difference_update(victims)

    @contextmanager
    def all_copies_made(self):
        with self.disk_lock:
            if not poll(lambda: cluster.runs_to_repair() == 0 or faults_stop.is_set(), 25, 0.2) or faults_stop.is_set():
                raise BlockingIOError
            yield
            time.sleep(2)

    def kill_worker(self):
        with self.fault("kill_worker", [machine := self.random.choice(machines)]):
            machine.signal(signal.SIGKILL, "worker")

    def kill_member(self):
        with self.fault("kill_member", [machine := self.victim(cluster.hosts)]):
            machine.signal(signal.SIGKILL, "etcd")

    def kill_members(self):
        with self.fault("kill_members", []):
            cluster.etcd and cluster.start_empty_etcd()
            for machine in cluster.hosts:
                machine.signal(signal.SIGKILL, "etcd")

    def kill_agent(self):
        with self.fault("kill_agent", [machine := self.victim()]) as facts:
            machine.agent.kill()
            facts["orphans"] = not poll(lambda: not machine.pids(), 3)
            machine.kill()
            self.backups[machine] = self.backups.get(machine) or machine.back_up()
            self.a_while()
            machine.start()

    def term(self):
        with self.fault("term", [machine := self.victim()]) as facts:
            began = now()
            machine.agent.terminate()
            poll(lambda: not machine.is_up(), 40)
            facts.update(took=now() - began, orphans=not poll(lambda: not machine.pids(), 3))
            machine.kill()
            machine.start()

    def rolling(self):
        gap = self.random.choice([0.6, 2])
        with self.fault("rolling", machines, gap=gap):
            for machine in machines:
                machine.kill()
                machine.start()
                time.sleep(gap)

    def two_away(self):
        with self.fault("two_away", victims := self.random.sample(cluster.guests + [self.random.choice(cluster.hosts)], 2)):
            cluster.switch_off(*victims)
            for machine in victims:
                self.a_while()
                machine.start()

    def lose_two(self):
        """The one fault that is meant to lose pieces."""
        with self.fault("lose_two", victims := self.random.sample(cluster.guests + [self.random.choice(cluster.hosts)], 2)):
            cluster.switch_off(*victims)
            for machine in victims:
                machine.erase()
                machine.start()
        time.sleep(12)

    def pause(self):
        with self.fault("pause", [machine := self.victim()]):
            machine.pause()
            self.backups[machine] = self.backups.get(machine) or machine.back_up()
            self.a_while()
            machine.wake()

    def pause_part(self):
        role = self.random.choice(["agent", "worker", "etcd"])
        with self.fault("pause_part", [machine := self.victim()], role=role):
            machine.signal(signal.SIGSTOP, role)
            self.a_while()
            machine.wake()

    def sever(self, what, side, others, both_ways=True):
        with self.fault(what, side, others=[m.number for m in others]) as facts:
            ends = (side, others) if both_ways or self.random.random() < 0.5 else (others, side)
            heal = cluster.cut(*ends, both_ways)
            facts["cut_at"] = clock()
            self.a_while()
            self.a_while()
            facts["healed_at"] = clock()
            heal()

    def isolate(self):
        self.sever("isolate", [machine := self.victim()], [m for m in machines if m is not machine])

    def partial(self, what="partial", both_ways=True):
        others = [m for m in machines if m is not machine] if (machine := self.victim()) else []
        self.sever(what, [machine], self.random.sample(others, self.random.randint(1, len(others) - both_ways)), both_ways)

    def one_way(self):
        self.partial("one_way", False)

    def no_majority(self):
        with self.fault("no_majority", victims := self.random.sample(cluster.hosts, len(cluster.hosts) // 2 + 1)) as facts:
            [machine.pause() for machine in victims]
            facts["cut_at"] = clock()
            time.sleep(self.random.choice([5, 9, 25]))
            facts["healed_at"] = clock()
            [machine.wake() for machine in victims]

    def most_away(self):
        with self.fault("most_away", victims := cluster.guests + self.random.sample(cluster.hosts, (len(cluster.hosts) - 1) // 2)):
            cluster.switch_off(*victims)
            time.sleep(options.patience + 12)
            cluster.switch_on(*victims)

    def split(self):
        side = self.random.sample(machines, len(machines) // 2)
        self.sever("split", side, [m for m in machines if m not in side])

    def empty_disk(self):
        with self.all_copies_made(), self.fault("empty_disk", [machine := self.victim()]):
            machine.kill()
            machine.erase()
            self.a_while()
            machine.start()

    def old_disk(self):
        if not self.backups:
            return self.pause()
        with self.all_copies_made(), self.fault("old_disk", [machine := self.victim(list(self.backups))]):
            machine.kill()
            machine.restore(self.backups.pop(machine))
            self.a_while()
            machine.start()

    def damage(self):
        with self.all_copies_made(), self.fault("damage", [machine := self.victim()]):
            for name in machine.files():
                if name.endswith((".parquet", ".tail", ".state", ".manifest")) and self.random.random() < 0.03:
                    (machine.data / "saved" / name).unlink(missing_ok=True)
            time.sleep(12)

    def drain(self):
        with self.disk_lock, self.fault("drain", [machine := self.victim()]) as facts:
            answer = self.client.insist("drain", "/drain", "POST", at=machine, timeout=5, tries=25)
            facts["erased"] = answer.status == 204 and self.random.random() < 0.7
            if answer.status == 204:
                self.client.ask("draining", "/metrics", at=machine, digest=lambda body: b"\ntidewarp_draining 1" in body)
                facts["drained_at"] = clock()
                time.sleep(self.random.choice([0, 0, 3]))
                facts["drained_until"] = clock()
            if facts["erased"]:
                machine.kill()
                elsewhere = {name for other in machines if other is not machine for name in other.files()}
                facts["only_here"] = [name[:16] + name[33:46] for name in machine.files() if name.endswith(".parquet") and name not in elsewhere]
                facts["erased_at"] = clock()
                machine.erase()
                self.a_while()
                machine.start()
            else:
                self.client.insist("undrain", "/drain", "DELETE", at=machine)

    def power_cut(self, what="power_cut", victims=machines, meanwhile=lambda: None):
        with self.fault(what, victims) as facts:
            cluster.switch_off(*victims)
            facts["off_at"] = clock()
            meanwhile()
            facts["on_at"] = clock()
            order = self.random.sample(victims, len(victims))
            late = self.random.choice([0, 1, 2])
            cluster.switch_on(*order[late:])
            for machine in order[:late]:
                time.sleep(self.random.choice([1, 4, 13]))
                facts.setdefault("late", []).append([machine.number, clock()])
                machine.start()

    def hosts_off(self):
        self.power_cut("hosts_off", cluster.hosts, lambda: time.sleep(12 * options.own_etcd))

    def restore_hosts(self):
        with self.fault("pause", cluster.hosts):
            copies = [machine.pause() or machine.back_up("all") for machine in cluster.hosts]
            [machine.wake() for machine in cluster.hosts]
        time.sleep(8)
        self.power_cut("restore_hosts", machines, lambda: [m.restore(copy) for m, copy in zip(cluster.hosts, copies)])

    def wrong_dead(self):
        side, rest = cluster.hosts[1:], cluster.hosts[:1] + cluster.guests
        with self.fault("wrong_dead", machines):
            heal = cluster.cut(side, rest)
            time.sleep(2)
            self.client.insist("dead", "/dead", "POST", {"dead": [m.name for m in side]}, at=rest[0], timeout=20, tries=2)
            time.sleep(15)
            heal()

    def loop(self):
        while weights and not faults_stop.wait(self.random.uniform(0.5, 4)):
            try:
                getattr(self, self.random.choices(list(weights), list(weights.values()))[0])()
                if options.at_once == 1:
                    cluster.await_members(30)
            except BlockingIOError:
                pass
            except Exception:  # noqa: BLE001
                note("rig_error", t0=clock(), error=traceback.format_exc())
            with self.lock:
                for machine in set(machines) - self.busy - set(cluster.up()):
                    note("died", t0=clock(), at=machine.number, code=machine.agent.returncode, log=machine.log.read_text()[-800:])
                    machine.kill()
                    machine.start()
