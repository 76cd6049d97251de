"""One run on a cluster, with the crowd of clients that watches it."""

import os
import random
import threading
import time
import traceback
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from . import catalogue, clients, commands
from .history import History, now

# Far beyond any timeout of the system's, so that passing it means a hang and not a busy machine.
HANG_S = 180


class Hang(Exception):
    pass


def wait_for(what, look):
    """Returns the first true value that `look` gives."""
    deadline = now() + HANG_S
    while not (seen := look()):
        if now() > deadline:
            raise Hang(f"waited {HANG_S} s for {what}")
        time.sleep(0.05)
    return seen


def piece_name(part):
    return part["url"].rpartition("/")[2]


def rows_saved(status):
    return sum(table["rows"] for table in status["tables"])


class Run:
    """All that it knows is in its folder or on the cluster, so several processes may attend to the same run."""

    def __init__(self, api, binary, folder, tables):
        self.api, self.binary, self.tables = api, str(binary), tables
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)
        self.results = self.folder / "results"
        self.history = History(self.folder)
        self.environment = {**os.environ, "TIDEWARP_CREDENTIALS": str(api.credentials)}
        self.cluster = ["--cluster", ",".join(api.agents)]
        self.over = threading.Event()
        self.readers = []
        self.threads = []
        self.attendants = []
        self.killed_attendant = None

    @property
    def id(self):
        return (self.folder / "id").read_text()

    @property
    def address(self):
        return [*self.cluster, "--run", self.id]

    def url(self, agent):
        return f"{agent}/runs/{self.id}"

    @contextmanager
    def noting_trouble(self):
        """The judge sees only the history, so a hang or a failed client must be in it."""
        try:
            yield
        except Exception:
            self.history.add("trouble", what=traceback.format_exc(limit=-6))
            raise

    def submit(self, *arguments):
        """Starts `tidewarp run` and the clients."""

        def listing(*wanted):
            entry = catalogue.list_runs(self)
            return entry.status == 200 and set(wanted) <= {run["run"] for run in entry.runs}

        wait_for("the cluster to form", listing)
        self.attend("run", *arguments, "--out", self.results, *self.cluster)
        wait_for("the run to be requested", (self.results / "run.json").exists)
        run = commands.read_run_id(self.results)
        wait_for("the run to be listed", lambda: listing(run))
        self.history.add("accepted", run=run, seed=None)
        self.history.add("watching", run=run)
        (self.folder / "id").write_text(run)
        for agent in self.api.agents:
            self.repeat(partial(clients.poll, self, agent), 0.1)
        self.repeat(partial(clients.intrude, self), 0.2)
        self.repeat(partial(catalogue.browse, self), 0.2)
        self.repeat(partial(commands.ask_status, self), 1)
        self.repeat(partial(commands.ask_runs, self), 2)
        for table in self.tables:
            self.read_with(clients.StreamReader(self, table, steps_back=False), 0.2)
            self.read_with(clients.StreamReader(self, table, steps_back=True), 0.2)
            self.read_with(clients.PartReader(self, table), 0.3)
            self.read_with(commands.Follower(self, table), 1)

    def record(self, *arguments):
        """Watches a run from start to finish, however often others have to resume it."""
        self.submit(*arguments)
        while all(results.exit_code != 0 for results in self.history.read("results")):
            time.sleep(1)
        self.read_to_the_end()

    def attend(self, verb, *arguments):
        """Starts `run` or `resume` in the background."""
        self.history.add("attending", verb=verb)
        threading.Thread(target=commands.attend, args=(self, verb, *arguments)).start()

    def kill_command(self):
        """The client's machine loses power too."""
        self.killed_attendant = self.attendants[-1]
        self.killed_attendant.kill()
        self.results_left()

    def results_left(self):
        """Waits for the latest `run` or `resume` to end."""

        def look():
            latest = self.history.read("attending", "results")[-1]
            return latest.kind == "results" and latest

        return wait_for("the command to end", look)

    def read_with(self, reader, pause_s):
        self.readers.append(reader)
        self.repeat(lambda: reader.complete or reader.step(), pause_s)

    def repeat(self, step, pause_s):
        def loop():
            with self.noting_trouble():
                step()
                while not self.over.wait(pause_s):
                    step()

        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def status(self, what="an agent to answer", wanted=lambda answer: True):
        """Asks around until an answer is as wanted."""

        def look():
            entry = clients.poll(self, random.choice(self.api.agents), timeout_s=1)
            return entry.status == 200 and wanted(entry.answer) and entry.answer

        return wait_for(what, look)

    def advance(self):
        """Waits until more is saved, or the run is no longer running."""
        before = self.status()

        def further(new):
            if None in (before["published_gvt"], new["published_gvt"]):
                return rows_saved(new) > rows_saved(before)
            return new["published_gvt"] > max(before["published_gvt"], before["start"])

        return self.status("the run to advance", lambda new: new["state"] != "running" or further(new))

    def note(self, fault, *machines):
        """Records a fault that is now in force."""
        self.history.add("fault", name=fault, machines=[str(machine) for machine in machines])

    def note_lost_record(self, began=None):
        """Most of etcd's members have died since then, or an operator's etcd was wiped. Nothing else may cost a run its GVT."""
        self.history.add("record lost", began)

    def note_harm(self, rows, began=None):
        """Since then, checkpoints with up to these rows of each table may lack a piece: all its copies are gone or away."""
        self.history.add("harm", began, rows=rows)

    def endure(self, fault, *machines):
        """Records a fault that is now in force, and demands that the run go on in spite of it."""
        self.note(fault, *machines)
        # One checkpoint may have been all but published already.
        self.advance()
        self.advance()

    @contextmanager
    def unheard(self, *machines):
        """For the time from a power cut until these listed hosts are started or declared dead."""
        began = now()
        try:
            yield
        finally:
            self.history.add("unheard", began, hosts=[str(machine) for machine in machines])

    def expect_stop(self, names, pieces):
        """The next fault justifies a stop, whose message must have these names.

        It leaves the saved pieces all "kept" within reach, or some "away" on machines that are off, or some "lost".
        """
        self.history.add("doom", names=list(names), pieces=pieces)

    def await_stop(self):
        """Waits until the command has ended and every kind of reader has heard why. False if it finished instead."""
        if self.results_left().exit_code == 0:
            return False
        began = self.history.read("doom")[-1].ended

        def heard():
            ends = [entry for entry in self.history.read("stream", "follow") if entry.ended > began]
            return {entry.kind for entry in ends if entry.kind == "follow" or entry.ending == "stopped"}

        self.status("the run to stop", lambda status: status["state"] == "stopped")
        return wait_for("readers to hear of the stop", lambda: len(heard()) == 2)

    def resume(self, *options):
        began = now()
        self.attend("resume", self.results, *options)
        self.status("the run to resume", lambda status: status["state"] != "stopped")
        self.history.add("resumed", began, recomputes="--recompute" in options)

    def parts(self, table, run_id=None):
        def look():
            agent = random.choice(self.api.agents)
            status, answer = self.api.ask(f"{agent}/runs/{run_id or self.id}/tables/{table}/parts")
            return status == 200 and answer

        return wait_for("a list of parts", look)["parts"]

    def await_copies(self):
        """Waits until two machines can each show every part that is saved by now, so that another may be lost."""
        began = now()
        short = {(table, part["name"]) for table in self.tables for part in self.parts(table)}

        def look():
            for table in self.tables:
                for part in self.parts(table):
                    copies = (self.api.fetch(f"{url}?local=true")[0] == 200 for url in set(part["urls"]))
                    if (table, part["name"]) in short and sum(copies) >= 2:
                        short.remove((table, part["name"]))
            return not short

        with suppress(Hang):
            wait_for("copies", look)
        self.history.add("copies", began, short=sorted(short))

    def await_readers(self):
        wait_for("every reader to reach the end", lambda: all(reader.complete for reader in self.readers))

    def read_to_the_end(self):
        """Lets every client finish, while newcomers fetch all the parts once more."""
        for table in self.tables:
            self.read_with(clients.PartReader(self, table), 0.1)
        self.await_readers()
        self.over.set()
        for thread in self.threads:
            thread.join()
