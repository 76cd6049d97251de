"""What the short and the long form of the check put a cluster through."""

import random
from dataclasses import dataclass, field
from pathlib import Path

from rig import comparison, copies, deletions, episodes, folders, idle_workers, lost_record, queue, relays, ruled_town
from rig import drains, neighbours, planning, sickness, small_runs, stops, store, study

HERE = Path(__file__).resolve().parent


@dataclass(frozen=True)
class Workload:
    name: str
    scenario: tuple
    oracle_options: tuple = ()

    def arguments(self, binary, out):
        return self.scenario


class RuledTown(Workload):
    def arguments(self, binary, out):
        if not (out / self.name).exists():
            ruled_town.make(binary, out / self.name, side=40, trips=500_000, hours=14)
        return (out / self.name / "scenario.toml", *self.scenario)


PHOLD = Workload("phold", (HERE / "phold.toml",), ("--set", "phold.work_ns=0"))
BULKY = Workload("bulky", (HERE / "bulky.toml",), PHOLD.oracle_options)
LEDGER = Workload("ledger", (HERE / "ledger.toml",), PHOLD.oracle_options)
SCATTERED = Workload("scattered", (HERE / "scattered.toml",))
TRAFFIC = Workload("traffic", (HERE / "town.toml",))
RULES = RuledTown("ruled-town", ("--set", "end=22:00"))


@dataclass
class Story:
    """A fresh cluster, and the episodes that befall it in turn: while a run is live, and `afterwards`."""

    name: str
    workload: Workload
    machines: int
    episodes: list
    operators_etcd: bool = False
    options: list = field(default_factory=list)
    afterwards: list = field(default_factory=list)
    zones: str = ""
    agent_options: list = field(default_factory=list)
    has_store: bool = False

    @property
    def is_crowded(self):
        """Beside such a story other machines get so little of a core that they are rightly found sick, and so do its own."""
        return self.machines > 16


IMPATIENT = ["--patience", "8s"]
# For more machines, so that the run lasts as long.
SLOWER = ["--set", "phold.work_ns=16_000"]
AT_ONCE = ["--set", "phold.work_ns=0"]
CHURN = ["--churn", "0.05"]
# So that two machines are at it for longer than the others are sick.
LONGER = ["--set", "phold.work_ns=100_000"]

PROCESSES = [episodes.kill_worker, episodes.kill_agent, episodes.kill_coordinator, episodes.salvage]
NETWORK = [episodes.cut_off_coordinator, episodes.cut_one_way, episodes.cut_one_link, episodes.pause_coordinator]
DISKS = [episodes.return_with_old_disk, episodes.return_with_corrupt_disk, episodes.add_machine, episodes.fill_disk]
# With the agents' own etcd these would take its majority too, and then nobody may answer at all.
WITHOUT_A_MAJORITY = [stops.fill_all_disks_but_one, episodes.kill_operators_etcd, stops.leave_one_machine]
IDS = [small_runs.reuse_an_id, small_runs.hide_a_run_on_a_late_machine, small_runs.cut_power_on_a_submission]
DELETIONS = [
    deletions.refuse_to_delete_unfinished_runs,
    deletions.cut_power_on_a_deletion,
    deletions.hide_a_deletion_on_a_late_machine,
]
SICKNESS = [
    sickness.kill_a_machines_workers,
    sickness.starve_a_machines_workers,
    sickness.hang_a_disk,
    sickness.kill_every_machines_workers,
]
IDLE_WORKERS = [
    idle_workers.kill_idle_workers,
    idle_workers.pause_idle_workers,
    idle_workers.kill_the_agent_of_idle_workers,
]
DRAINS = [
    drains.drain_both_holders,
    drains.drain_the_coordinator,
    drains.drain_the_last_holder,
    drains.terminate_an_agent,
    drains.drain_too_many,
]
NEIGHBOURS = [
    neighbours.start_two,
    neighbours.destroy_a_neighbours_machine,
    neighbours.destroy_one_of_its_machines,
    neighbours.cut_between_its_machines,
    episodes.kill_coordinator,
    episodes.kill_all,
]

STORE = [*map(store.fail_for_one_machine, store.AILMENTS), store.fail_for_all, store.lose_every_disk]


def stutter(name, machines, runs):
    """So many machines on so few cores fall silent now and then, which is not the fault that is meant."""
    afterwards = [relays.start_runs_beside_stuttering_agents(runs)]
    return Story(name, SCATTERED, machines, [], afterwards=afterwards, agent_options=["--machine-timeout", "6000"])


# The slowest come first.
SHORT = [
    Story("sick", PHOLD, 3, SICKNESS, options=IMPATIENT),
    Story("idle-workers", PHOLD, 3, IDLE_WORKERS, afterwards=[idle_workers.await_the_end_of_idle_workers]),
    Story("restarts", PHOLD, 3, [], options=AT_ONCE, afterwards=[copies.repair_beside_a_restarting_agent]),
    Story(
        "zones",
        PHOLD,
        5,
        [copies.lose_a_zone, copies.kill_the_workers_outside_zone_a],
        options=LONGER,
        afterwards=[copies.destroy_zone_a],
        zones="aabbc",
    ),
    stutter("relays", 25, runs=25),
    Story("vanished", PHOLD, 3, [], options=AT_ONCE, afterwards=[copies.remove_files_under_living_agents]),
    Story("earlier", PHOLD, 3, [episodes.harm_an_earlier_run]),
    Story("deletion", PHOLD, 3, [], options=AT_ONCE, afterwards=DELETIONS),
    Story("queue", PHOLD, 3, [], options=AT_ONCE, afterwards=[queue.keep_the_queue_through_faults]),
    Story("store", PHOLD, 3, [*STORE, episodes.kill_coordinator], has_store=True),
    Story("rules", RULES, 3, [episodes.kill_worker, episodes.return_with_old_disk, episodes.kill_all], options=CHURN),
    Story("comparison", PHOLD, 3, [], options=AT_ONCE, afterwards=[comparison.compare_through_faults]),
    Story("calibration", PHOLD, 3, [], options=AT_ONCE, afterwards=[planning.calibrate_and_drive_a_day]),
    Story("ranking", PHOLD, 3, [], options=AT_ONCE, afterwards=[planning.rank_through_faults]),
    Story("drains", LEDGER, 5, DRAINS, options=SLOWER, afterwards=[drains.drain_a_cluster_at_rest]),
    Story("neighbours", LEDGER, 7, NEIGHBOURS, options=neighbours.OPTIONS, afterwards=[neighbours.end_them]),
    Story("study", PHOLD, 3, [], options=AT_ONCE, afterwards=[study.study_through_faults]),
    Story(
        "manifest",
        PHOLD,
        3,
        [stops.lose_the_manifest],
        operators_etcd=True,
        options=IMPATIENT,
        afterwards=[deletions.delete_on_a_lone_machine],
    ),
    Story("network", PHOLD, 3, NETWORK),
    Story(
        "stops", PHOLD, 3, [episodes.cut_off_coordinator, *WITHOUT_A_MAJORITY], operators_etcd=True, options=IMPATIENT
    ),
    Story("disks", PHOLD, 3, [stops.lose_every_holder, *DISKS], options=IMPATIENT),
    Story("processes", TRAFFIC, 3, [stops.cancel, episodes.reuse_the_folder, *PROCESSES]),
    Story("empty-disk", LEDGER, 3, [lost_record.resume_too_early], options=IMPATIENT),
    Story("other-settings", LEDGER, 3, [lost_record.resume_otherwise_from_old_disks]),
    Story("old-disks", LEDGER, 3, [lost_record.finish_from_old_disks]),
    Story("late-disk", LEDGER, 3, [lost_record.bring_a_later_checkpoint]),
    Story("long-dead", LEDGER, 5, [lost_record.cut_power_long_after_losses], options=SLOWER),
    Story("folders", LEDGER, 3, [], options=AT_ONCE, afterwards=[folders.harm_finished_folders]),
    Story("many-runs", PHOLD, 3, [], options=AT_ONCE, afterwards=[small_runs.remember_many]),
    Story("ids", PHOLD, 3, [], options=AT_ONCE, afterwards=IDS),
    Story("cancel", PHOLD, 3, [lost_record.cut_power_on_a_cancel]),
    Story(
        "operators-etcd",
        PHOLD,
        3,
        [lost_record.cancel_on_a_lone_machine, lost_record.wipe_operators_etcd],
        operators_etcd=True,
        afterwards=[small_runs.share_the_operators_etcd, small_runs.submit_to_a_lone_machine],
    ),
]


def long(seeds):
    tight = [*IMPATIENT, "--memory", "64MiB", "--step", "1000"]
    memory = Story("memory", BULKY, 5, [stops.shrink_until_the_state_cannot_fit], operators_etcd=True, options=tight)
    kinds = [drawn, drawn_with_a_lost_record, drawn_with_rules, drawn_chain, drawn_ranking, drawn_with_neighbours]
    random_stories = (draw(seed) for seed in seeds for draw in [*kinds, drawn_with_drains])
    # With the usual timeout, a machine that is short of a core may be taken for lost, and that must cost only time.
    crowd = Story("crowd", PHOLD, 25, [episodes.kill_agent, episodes.kill_coordinator], options=SLOWER)
    return [memory, crowd, stutter("many-relays", 25, runs=50), *random_stories]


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


def drawn_chain(seed):
    machines = random.Random(f"chain-{seed}").choice([3, 5])
    return Story(f"chain-{seed}", PHOLD, machines, [], options=AT_ONCE, afterwards=[comparison.compare_in_a_storm])


def drawn_ranking(seed):
    return Story(f"ranking-{seed}", PHOLD, 5, [], options=AT_ONCE, afterwards=[planning.rank_in_a_storm])


def drawn_with_drains(seed):
    return Story(f"drains-{seed}", PHOLD, 7, [], options=AT_ONCE, afterwards=[planning.plan_among_drains])


def drawn_with_neighbours(seed):
    draws = random.Random(f"neighbours-{seed}")
    choices = [*PROCESSES, *NETWORK, *NEIGHBOURS[2:4] * 2, episodes.kill_during_recovery, episodes.return_with_old_disk]
    faults = [*NEIGHBOURS[:2], *draws.sample([*choices, stops.cancel, episodes.fill_disk], 9)]
    return Story(f"neighbours-{seed}", LEDGER, 8, faults, options=neighbours.OPTIONS, afterwards=[neighbours.end_them])


def drawn_with_rules(seed):
    """Half of these keep their runs in an object store."""
    draws = random.Random(f"rules-{seed}")
    has_store = draws.random() < 0.5
    choices = [*NETWORK, episodes.kill_worker, episodes.kill_agent, episodes.kill_during_recovery, episodes.kill_all]
    choices += [stops.cancel, episodes.add_machine, *(STORE if has_store else [episodes.return_with_old_disk, episodes.salvage])]
    options = draws.choice([[], CHURN, ["--workers", "9"]])
    return Story(f"rules-{seed}", RULES, 5, draws.sample(choices, 7), options=options, has_store=has_store)


def drawn_with_a_lost_record(seed):
    """The record is lost, and other faults follow: most of them while the run is still catching up."""
    draws = random.Random(f"lost-{seed}")
    machines, loss = draws.choice(
        [
            (3, lost_record.resume_too_early),
            (3, lost_record.recompute_too_early),
            (3, lost_record.resume_otherwise_from_old_disks),
            (3, lost_record.finish_from_old_disks),
            (3, lost_record.bring_a_later_checkpoint),
            (draws.randint(5, 7), lost_record.cut_power_long_after_losses),
        ]
    )
    choices = [*PROCESSES, *NETWORK, stops.cancel, episodes.kill_all, lost_record.cut_power_on_a_cancel]
    options = ["--patience", "15s", *draws.choice([[], ["--churn", "0.05"], ["--workers", "5"]]), *SLOWER]
    afterwards = [draws.choice([small_runs.reuse_an_id, small_runs.cut_power_on_a_submission])]
    return Story(f"lost-{seed}", LEDGER, machines, [loss, *draws.sample(choices, 2)], False, options, afterwards)
