"""What the short and the long form of the check put a cluster through."""

import random
from dataclasses import dataclass, field
from pathlib import Path

from rig import episodes, stops

HERE = Path(__file__).resolve().parent


@dataclass(frozen=True)
class Workload:
    name: str
    scenario: tuple
    oracle_options: tuple = ()


PHOLD = Workload("phold", (HERE / "phold.toml",), ("--set", "phold.work_ns=0"))
BULKY = Workload("bulky", (HERE / "bulky.toml",), PHOLD.oracle_options)
TRAFFIC = Workload("traffic", (HERE / "town.toml",))


@dataclass
class Story:
    """A fresh cluster, and the episodes that befall it in turn."""

    name: str
    workload: Workload
    machines: int
    episodes: list
    operators_etcd: bool = False
    options: list = field(default_factory=list)


IMPATIENT = ["--patience", "8s"]

PROCESSES = [episodes.kill_worker, episodes.kill_agent, episodes.kill_coordinator, episodes.salvage]
NETWORK = [episodes.cut_off_coordinator, episodes.cut_one_way, episodes.cut_one_link, episodes.pause_coordinator]
DISKS = [episodes.return_with_old_disk, episodes.return_with_corrupt_disk, episodes.add_machine, episodes.fill_disk]
# With the agents' own etcd these would take its majority too, and then nobody may answer at all.
WITHOUT_A_MAJORITY = [stops.fill_all_disks_but_one, episodes.kill_operators_etcd, stops.leave_one_machine]

SHORT = [
    Story("network", PHOLD, 3, NETWORK),
    Story(
        "stops", PHOLD, 3, [episodes.cut_off_coordinator, *WITHOUT_A_MAJORITY], operators_etcd=True, options=IMPATIENT
    ),
    Story("disks", PHOLD, 3, [stops.lose_every_holder, *DISKS], options=IMPATIENT),
    Story("processes", TRAFFIC, 3, [stops.cancel, episodes.reuse_the_folder, *PROCESSES]),
]


def long(seeds):
    tight = [*IMPATIENT, "--memory", "64MiB", "--step", "1000"]
    memory = Story("memory", BULKY, 5, [stops.shrink_until_the_state_cannot_fit], operators_etcd=True, options=tight)
    earlier = Story("earlier", PHOLD, 3, [episodes.harm_an_earlier_run])
    return [memory, earlier, *map(drawn, seeds)]


def drawn(seed):
    """A story of the long form. The seed decides the cluster, the faults and their victims, but not the timing."""
    draws = random.Random(seed)
    operators_etcd = draws.random() < 0.4
    choices = [*PROCESSES, *NETWORK, *DISKS, stops.cancel, stops.lose_every_holder]
    choices += [episodes.kill_all, episodes.kill_during_recovery, episodes.pause_machine, episodes.cut_off_machine]
    choices += [
        episodes.return_with_empty_disk,
        *(WITHOUT_A_MAJORITY if operators_etcd else [episodes.kill_etcd_member]),
    ]
    options = ["--patience", "15s", *draws.choice([[], ["--churn", "0.05"], ["--workers", "9"]])]
    workload = draws.choice([PHOLD, TRAFFIC])
    return Story(f"seed-{seed}", workload, draws.randint(5, 7), draws.sample(choices, 12), operators_etcd, options)
