"""Keeps a cluster busy with one run after another, for as long as there are faults to inject."""

from contextlib import suppress

from judge.verdict import landed
from record import catalogue, commands
from record.history import now
from record.run import Hang, Run, piece_name, rows_saved, wait_for

ALARMS = ("panicked", "AUDIT FAILED")


class Trial:
    def __init__(self, cluster, binary, arguments, rows, draws):
        """`rows` has the number of rows that each table ends with."""
        self.cluster, self.binary, self.arguments, self.rows, self.draws = cluster, binary, arguments, rows, draws
        self.runs = []
        cluster.on_record_lost = lambda began: self.run.note_lost_record(began)

    @property
    def run(self):
        return self.runs[-1]

    def start_run(self):
        folder = self.cluster.folder / f"run{len(self.runs)}"
        earlier = self.run.history.read("accepted") if self.runs else []
        self.runs.append(Run(self.cluster.api, self.binary, folder, sorted(self.rows)))
        for entry in earlier:
            self.run.history.add("accepted", run=entry.run, seed=entry.seed)
        self.run.submit(*self.arguments)

    def finish_run(self, afterwards=()):
        if self.run.results_left().exit_code != 0:
            raise Hang("the run did not finish")
        for episode in afterwards:
            episode(self)
        self.run.read_to_the_end()

    def close(self):
        """Adds what the judge needs besides, however the story has ended."""
        for run in self.runs:
            if run.history.read("small run"):
                for seed in {entry.seed for entry in run.history.read("accepted")} - {None}:
                    catalogue.run_sequentially(run, seed)
        for machine in self.cluster.machines:
            alarms = [line for line in machine.log.read_text().splitlines() if any(word in line for word in ALARMS)]
            self.run.history.add("log", machine=machine.name, alarms=alarms)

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

    def await_stop(self):
        """As the run's own. The stop may blame a lost manifest, so this also looks for the furthest that is in reach."""
        if stopped := self.run.await_stop():
            began = now()
            found = commands.salvage(self.run, [machine.data for machine in self.cluster.living()])
            assert found["exit_code"] in (0, 3), found
            self.run.history.add("manifest search", began, furthest=found["furthest"])
        return stopped

    def await_copies_on_disks(self, *run_ids):
        """Waits until living machines in two zones have each part. Nothing is asked to read one, which would start a repair."""
        run, began = self.run, now()
        tables = {run_id: run.tables if run_id == run.id else ["events"] for run_id in run_ids}
        short = {run_id: [part for table in tables[run_id] for part in run.parts(table, run_id)] for run_id in run_ids}

        def look():
            for run_id, parts in list(short.items()):
                files = {machine: machine.files_of(run_id) for machine in self.cluster.living()}
                holders = ([it for it in files if files[it].get(piece_name(part)) == part["bytes"]] for part in parts)
                if all(len({machine.zone or machine for machine in machines}) >= 2 for machines in holders):
                    del short[run_id]
            return not short

        with suppress(Hang):
            wait_for("copies", look)
        run.history.add("copies", began, short=sorted(short))

    def salvage_without(self, *lost):
        began = now()
        found = commands.salvage(self.run, [machine.data for machine in self.cluster.others(*lost)])
        damaged_at = max(machine.damaged_at for machine in self.cluster.machines)
        self.run.history.add("salvage", began, **found, disks_damaged_at=damaged_at)

    def note_spared(self):
        """Records how many rows of each table the harm has left, before or after gaps, whichever one disk is left out."""
        began = now()
        disks = [[other.data for other in self.cluster.others(lost)] for lost in self.cluster.machines]
        salvages = [commands.salvage(self.run, rest) for rest in disks]
        self.run.history.add("spared", began, found={table: min(it["found"][table] for it in salvages) for table in self.run.tables})

    def salvage_without_each_disk(self):
        for lost in self.cluster.machines:
            self.salvage_without(lost)

    def survey_disks(self):
        """Records what each disk holds by itself, and what the others hold without it. No disk is harmed between surveys.

        Returns the rows of the furthest manifest on any of them.
        """
        with self.cluster.snapshots() as disks:
            alone = {machine.name: commands.salvage(self.run, [disk]) for machine, disk in disks.items()}
            without = {
                lost.name: commands.salvage(self.run, [disks[machine] for machine in disks if machine != lost])["rows"]
                for lost in disks
            }
        self.run.history.add("survey", alone={name: disk["found"] for name, disk in alone.items()}, without=without)
        manifests = [disk["furthest"]["rows"] for disk in alone.values() if disk["furthest"]]
        return {table: max(rows[table] for rows in manifests) for table in self.run.tables}
