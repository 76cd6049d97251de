"""Keeps a cluster busy with one run after another, for as long as there are faults to inject."""

from judge.verdict import landed
from record import commands
from record.history import now
from record.run import Hang, Run


class Trial:
    def __init__(self, cluster, binary, arguments, tables, draws):
        self.cluster, self.binary, self.arguments, self.tables, self.draws = cluster, binary, arguments, tables, draws
        self.runs = []
        self.start_run()

    @property
    def run(self):
        return self.runs[-1]

    def start_run(self, *options):
        folder = self.cluster.folder / f"run{len(self.runs)}"
        self.runs.append(Run(self.cluster.api, self.binary, folder, self.tables))
        self.run.submit(*self.arguments, *options)

    def finish_run(self):
        if self.run.results_left().exit_code != 0:
            raise Hang("the run did not finish")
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

    @staticmethod
    def has_a_way_to_go(status):
        done = (status["published_gvt"] - status["start"]) / (status["end"] - status["start"])
        return status["state"] == "running" and done < 0.75

    def any_machine(self):
        return self.draws.choice(self.cluster.machines)

    def salvage_without_each_disk(self):
        for lost in self.cluster.machines:
            commands.salvage(self.run, [machine.data for machine in self.cluster.others(lost)])
