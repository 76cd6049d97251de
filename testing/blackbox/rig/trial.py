"""Keeps a cluster busy with one run after another, for as long as there are faults to inject."""

from judge.verdict import landed
from record import commands
from record.history import now
from record.run import Hang, Run, piece_name, rows_saved


class Trial:
    def __init__(self, cluster, binary, arguments, rows, draws):
        """`rows` has the number of rows that each table ends with."""
        self.cluster, self.binary, self.arguments, self.rows, self.draws = cluster, binary, arguments, rows, draws
        self.runs = []
        self.start_run()

    @property
    def run(self):
        return self.runs[-1]

    def start_run(self, *options):
        folder = self.cluster.folder / f"run{len(self.runs)}"
        earlier = self.run.history.read("accepted") if self.runs else []
        self.runs.append(Run(self.cluster.api, self.binary, folder, sorted(self.rows)))
        for entry in earlier:
            self.run.history.add("accepted", run=entry.run, seed=entry.seed)
        if self.cluster.etcd:
            self.run.history.add("operator's etcd")
        self.run.submit(*self.arguments, *options)

    def finish_run(self, afterwards=()):
        if self.run.results_left().exit_code != 0:
            raise Hang("the run did not finish")
        for episode in afterwards:
            episode(self)
        self.run.read_to_the_end()

    def play(self, episode):
        """Plays an episode when the run has just saved something. If it came too late, the next run gets it too."""
        for _ in range(4):
            while not self.has_a_way_to_go(self.run.advance()):
                self.finish_run()
                self.start_run()
            began = now()
            in_time = episode(self) is not False
            self.run.status()
            self.run.await_copies()
            faults = [fault for fault in self.run.history.read("fault") if fault.began >= began]
            if in_time and all(fault in landed(self.run.history.read) for fault in faults):
                return
        raise Hang(f"{episode.__name__} never landed before the end of a run")

    def share_saved(self, status):
        if status["published_gvt"] is None:
            return rows_saved(status) / sum(self.rows.values())
        return (status["published_gvt"] - status["start"]) / (status["end"] - status["start"])

    def has_a_way_to_go(self, status):
        return status["state"] == "running" and self.share_saved(status) < 0.75

    def any_machine(self):
        return self.draws.choice(self.cluster.machines)

    def holds(self, machine, part):
        return self.run.api.fetch(f"{machine.url}/pieces/{piece_name(part)}?local=true")[0] != 404

    def salvage_without_each_disk(self):
        for lost in self.cluster.machines:
            began = now()
            found = commands.salvage(self.run, [machine.data for machine in self.cluster.others(lost)])
            self.run.history.add("salvage", began, **found)

    def survey_disks(self):
        """Records what each disk holds by itself, and what the others hold without it. No disk is harmed between surveys."""
        with self.cluster.snapshots() as disks:
            alone = {machine.name: commands.salvage(self.run, [disk])["found"] for machine, disk in disks.items()}
            without = {
                lost.name: commands.salvage(self.run, [disks[machine] for machine in disks if machine != lost])["rows"]
                for lost in disks
            }
        self.run.history.add("survey", alone=alone, without=without)
