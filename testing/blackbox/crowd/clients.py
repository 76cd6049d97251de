"""The clients. They write down what they send and get, and judge nothing."""

import http.client
import io
import json
import random
import re
import shutil
import subprocess
import threading
import time
import traceback

import oracle
import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import rig
from rig import Answer, now
from stage import (
    clients_stop,
    clock,
    cluster,
    folder,
    gone,
    machines,
    note,
    options,
    readers_token,
    runs,
    serial,
    states,
    weights,
)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def cbor(source):
    first = source.read(1)[0]
    major, size = first >> 5, first & 31
    if major == 7:
        source.read({25: 2, 26: 4, 27: 8}.get(size, 0))
        return {20: False, 21: True, 31: ...}.get(size)
    size = None if size == 31 else int.from_bytes(source.read(1 << size - 24), "big") if size >= 24 else size
    items = lambda count: list(iter(lambda: cbor(source), ...)) if size is None else [cbor(source) for _ in range(count * size)]
    if major == 5:
        flat = items(2)
        return {str(key): value for key, value in zip(flat[::2], flat[1::2])}
    return [lambda: size, lambda: -1 - size, lambda: source.read(size), lambda: source.read(size).decode(), lambda: items(1), None, lambda: cbor(source)][major]()


def brief(status):
    return [status[key] for key in ("run", "state", "reason", "published_gvt", "catching_up")]


class Client:
    """Keeps its connections open, and turns to another agent for each try."""

    def __init__(self, name):
        self.name, self.connections, self.random = name, {}, random.Random(f"{options.seed} {name}")

    def agent(self):
        return self.random.choice(machines if self.random.random() < 0.05 else cluster.up() or machines)

    def pick(self, *wanted):
        """A few runs get most of the traffic."""
        known = [run for run in list(runs) if run not in gone and (not wanted or states.get(run) in wanted)]
        hot = [run for run in known if runs[run]["is_hot"] and states.get(run) != "finished"]
        draw = self.random.random()
        choices = hot if draw < 0.55 else known[-6:] if draw < 0.8 else list(gone)[-20:] if draw < 0.85 else known
        return self.random.choice(choices or known or list(runs))

    def ask(self, kind, path, method="GET", body=None, at=None, timeout=3, headers=None, digest=lambda body: body, after=None, **fields):
        at, began = at or self.agent(), clock()
        connection = self.connections.pop(at, None) or cluster.connect(at)
        try:
            connection.timeout = timeout
            connection.sock and connection.sock.settimeout(timeout)
            cluster.send(connection, path, method, body, headers)
            answer = cluster.receive(connection)
            self.connections[at] = connection
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            answer = Answer(0, {"error": repr(error)}, {})
        ended, got = clock(), digest(answer.body) if answer.status == 200 else answer.body
        own = {name[9:]: value for name, value in answer.headers.items() if name.startswith("tidewarp-")}
        got = got.decode(errors="replace") if isinstance(got, bytes) else got
        more = after(answer) if after and answer.status in (200, 204) else {}
        note(kind, t0=began, t1=ended, by=self.name, at=at.number, path=path, status=answer.status, got=got, headers=own, **fields, **more)
        return answer

    def insist(self, *arguments, tries=8, **fields):
        for _ in range(tries):
            if (answer := self.ask(*arguments, **fields)).status not in (0, 503):
                break
            time.sleep(0.1)
        return answer

    def order(self, kind, path, method, body, run, mark, **fields):
        """A command. Once it is acknowledged, the disks are searched for its `mark` in the catalog."""
        look = lambda _: {"on_disks": [m.number for m in machines if mark in m.catalog()], "t2": clock()} if mark else {}
        timeout = self.random.choice([1, 6, 6, 30])
        return self.insist(kind, path, method, body, run=run, timeout=timeout, after=look, command=next(serial), **fields)

    def submit(self, scenario=None, is_hot=False, takes_all=False):
        unfinished = [run for run in list(runs) if run not in gone and states.get(run) in ("queued", "running")]
        if not scenario and len(unfinished) > 10:
            return
        scenario = scenario or self.random.choices(["tiny", "small", "medium", "long", "wide", "wide-long"], [12, 6, 2, 0.5, 3, 0.5])[0]
        settings = {"memory": 64 << 20, "patience": rig.seconds(options.patience), "copies": self.random.choice([2, 2, 2, 3])}
        if not scenario.startswith("wide") and not takes_all:
            settings.update(runs_at_once=4 if is_hot else self.random.choice([3, 4, 4]), machines=1 if is_hot else self.random.choice([1, 2, 3]))
        if self.random.random() < 0.6 or takes_all:
            settings.update(checkpoint_interval=rig.seconds(0.2))
        if not is_hot and not takes_all and self.random.random() < 0.3:
            settings.update(churn=0.05, churn_interval=rig.seconds(0.1))
        run, first, lineage = f"{self.random.getrandbits(64):016x}", clock(), None
        if self.random.random() >= options.undated:
            if (answer := self.insist("lineage", "/lineage")).status != 200:
                return
            lineage = answer.body.decode()
        note("run", run=run, scenario=scenario, settings=settings, lineage=lineage, t0=first)
        runs[run] = {"scenario": scenario, "settings": settings, "lineage": lineage, "is_hot": is_hot}
        self.repeat(run)
        return run

    def fill(self, count):
        for _ in range(count):
            self.submit("tiny")
            self.cancel(run := self.submit("tiny"))
            self.delete(run)

    def repeat(self, run=None, scenario=None):
        if "lineage" not in (it := runs[run := run or self.pick()]):
            return
        path = f"/runs/{run}" + (f"?lineage={it['lineage']}" if it["lineage"] else "")
        body = rig.submission(oracle.text_of(scenario or it["scenario"]), it["settings"])
        if self.order("clash" if scenario else "submit", path, "PUT", body, run, varint(int(run, 16))).status == 204:
            states.setdefault(run, "queued")

    def clash(self):
        if (run := self.pick()) in states and "restore_hosts" not in weights:
            self.repeat(run, "small" if runs[run]["scenario"] == "tiny" else "tiny")

    def dated(self, verb, run, body, mark=None):
        first, query = clock(), ""
        if self.random.random() >= options.undated:
            if (answer := self.insist("cancels", f"/runs/{run}/cancels")).status != 200:
                return
            query = f"?after={answer.body.decode()}"
        fields = {"first": first, "dated_by": clock() if query else None, "sent": body, "tries": 8 if query else 1}
        answer = self.order(verb, f"/runs/{run}/{verb}{query}", "POST", body, run, mark, **fields)
        if query and self.random.random() < 0.25 and not clients_stop.is_set():
            late = lambda: Client(f"late{next(serial)}").order(verb, f"/runs/{run}/{verb}{query}", "POST", body, run, None, **fields)
            threading.Timer(self.random.uniform(0, 6), late).start()
        return answer

    def cancel(self, run=None):
        reason = f"cancel-{next(serial)}."
        return self.dated("cancel", run or self.pick(*self.random.choice([(), ("running", "queued", None)])), {"reason": reason}, reason.encode())

    def resume(self, run=None, **body):
        run = run or self.pick(*self.random.choice([(), ("stopped",), ("stopped",)]))
        if self.random.random() < 0.4:
            body.update(settings=runs[run]["settings"])
        if "lose_two" in weights and (clients_stop.is_set() or self.random.random() < 0.5):
            body.update(recompute=True)
        return self.dated("resume", run, body)

    def delete(self, run=None):
        run = run or self.pick(*self.random.choice([(), ("finished", "stopped"), ("finished",)]))
        if runs[run]["is_hot"] and states.get(run) != "finished":
            return
        if self.order("delete", f"/runs/{run}", "DELETE", None, run, b"\4" + varint(int(run, 16))).status == 204:
            gone[run] = True

    def list(self, at=None):
        answer = self.ask("list", "/runs", at=at, digest=lambda body: [brief(it) for it in body])
        if answer.status == 200:
            states.update({it["run"]: it["state"] for it in answer.body})
        return answer

    def pages(self):
        limit, after, walk = self.random.choice([3, 7, 20, 50]) + options.kept // 8, "", next(serial)
        while not clients_stop.is_set():
            answer = self.insist("page", f"/runs?limit={limit}{after}", digest=lambda body: [brief(it) for it in body], walk=walk, limit=limit)
            if "tidewarp-next" not in answer.headers:
                return
            after = "&after=" + answer.headers["tidewarp-next"]

    def status(self, run=None, at=None):
        run = run or self.pick()
        return self.ask("status", f"/runs/{run}", run=run, at=at)

    def manifest(self, run=None):
        """Gives the machines that had workers."""

        def digest(body):
            it = cbor(io.BytesIO(body.split(b"\n", 1)[1]))
            name = f"{it['id']['epoch']['number']}-{it['id']['sequence']}-{it['id']['epoch']['lineage']:08x}"
            state = it["outcome"].lower() if isinstance(it["outcome"], str) else "stopped"
            pieces = [part["piece"] for part in it["parts"][0] + it["tails"] + it["state"] if part]
            found.append(name)
            workers_on.update(cluster.named(state["machine"]).number for state in it["state"])
            return {"id": name, "state": state, "gvt": it["gvt"], "catching_up": it["is_catching_up"], "events": it["events_committed"], "parts": len(it["parts"][0]),
                        "holders": sorted({tuple(cluster.named(h).number for h in p["holders"]) for p in pieces}),
                        "workers_on": [cluster.named(state["machine"]).number for state in it["state"]]}

        run, found, workers_on = run or self.pick(), [], set()
        if self.ask("manifest", f"/runs/{run}/manifest", run=run, digest=digest).status == 200:
            self.ask("manifest", f"/runs/{run}/manifest?after={found[0]}&wait_ms=400", run=run, digest=digest, seen=found[0])
        return workers_on

    def parts(self, run=None, how_many=2):
        run = run or self.pick()
        piece = lambda part: part["url"].rsplit("/", 1)[1]
        row = lambda it: [it["name"], it["first_row"], it["rows"], it["bytes"], piece(it)[34:46], [cluster.named(url).number for url in it["urls"]]]
        holders = lambda part: [m.number for m in machines if (m.data / "saved" / piece(part)).exists()]
        answer = self.ask("parts", f"/runs/{run}/tables/events/parts", run=run, digest=lambda body: {**body, "parts": [row(it) for it in body["parts"]]},
                          after=lambda answer: {"on_disks": [holders(part) for part in answer.body["parts"][-3:]], "t2": clock()})
        listed = list(enumerate(answer.body["parts"])) if answer.status == 200 else []
        earlier = runs[run].setdefault("listed", {})
        earlier.update({number: piece(part) for number, part in listed})
        for number in list(earlier) if how_many is None else self.random.choices(list(earlier), k=how_many - 1) + [max(earlier)] if earlier else []:
            self.insist("piece", f"/pieces/{earlier[number]}", run=run, part=number, digest=oracle.fingerprint, tries=1 if how_many else 5)

    def stream(self, run=None, position=None, seconds=6):
        """Reads on from where it was cut, at one agent after another."""
        run, deadline = run or self.pick(), now() + seconds
        if position is None:
            tables = self.status(run).body.get("tables", [{"rows": 0}])
            position = self.random.choice([0, tables[0]["rows"], self.random.randrange(tables[0]["rows"] + 30)])
        while now() < deadline:
            at, began, batches, ending, status, got = self.agent(), clock(), [], "left", 0, None
            start, connection = position, cluster.connect(at, 4)
            try:
                cluster.send(connection, f"/runs/{run}/tables/events?from={position}&heartbeat=true")
                response = connection.getresponse()
                status = response.status
                if status != 200:
                    got = json.loads(response.read())
                else:
                    reader = pyarrow.ipc.open_stream(response)
                    while now() < deadline or got:
                        batch, words = reader.read_next_batch_with_custom_metadata()
                        words = {key.decode(): value.decode() for key, value in (words or {}).items()}
                        got = words if "stopped" in words else got
                        batches.append([clock(), batch.num_rows, oracle.fingerprint(oracle.rows_of(batch).tobytes()) if batch.num_rows else None])
                        position += batch.num_rows
            except StopIteration:
                ending = "clean"
            except (OSError, http.client.HTTPException, pyarrow.ArrowException) as error:
                ending = "silent" if isinstance(error, TimeoutError) else "cut"
            connection.close()
            note("stream", t0=began, t1=clock(), by=self.name, at=at.number, run=run, start=start, status=status, got=got, batches=batches, ending=ending)
            if ending == "clean" or status in (404, 410):
                return
            time.sleep(0.05)

    def program(self, kind, *words, seconds=10, read, **fields):
        began, at = clock(), self.random.sample(machines, 2)
        process = subprocess.Popen([cluster.binary, *words, "--cluster", cluster.urls(at), "--wait", "8s"], stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            out, errors = process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            out, errors = process.communicate()
        note(kind, t0=began, t1=clock(), by=self.name, code=process.returncode, errors=errors.decode()[-600:], **read(out), **fields)

    def follow(self):
        def read(out):
            batches = []
            try:
                for batch in pyarrow.ipc.open_stream(out):
                    batches.append([clock(), batch.num_rows, oracle.fingerprint(oracle.rows_of(batch).tobytes())])
            except (OSError, pyarrow.ArrowException):
                pass
            return {"batches": batches}

        run, start = self.pick(), self.random.choice([0, self.random.randrange(300)])
        self.program("follow", "follow", "--run", run, "--from", str(start), "--format", "arrow", seconds=6, read=read, run=run, start=start)

    def run(self):
        """The command submits a run of its own, and fills a results folder."""
        scenario, out, first = self.random.choice(["small", "medium", "wide"]), folder / f"out{next(serial)}", clock()
        settings = dict(memory=64 << 20, copies=2, **({} if scenario == "wide" else {"runs_at_once": 4, "machines": 2}))

        def read(_):
            named = re.search(r'"(?:run|id)": "?(\w+)', (out / "run.json").read_text()) if (out / "run.json").exists() else None
            if run := named and (named[1] if len(named[1]) == 16 else f"{int(named[1]):016x}"):
                note("run", run=run, scenario=scenario, settings=settings, lineage="its own", t0=first, is_of_a_command=True)
                runs[run] = {"scenario": scenario, "settings": {**settings, "patience": rig.seconds(options.patience)}, "is_hot": False}
            summary = json.loads((out / "summary.json").read_text()) if (out / "summary.json").exists() else {}
            files = {path.name: oracle.fingerprint(path.read_bytes()) for path in out.glob("events/[!.]*")}
            shutil.rmtree(out, ignore_errors=True)
            return {"run": run, "files": files, "summary": {key: summary.get(key) for key in ("state", "reason", "published_gvt", "digest", "event_digest", "rows")}}

        (folder / f"{scenario}.toml").write_text(oracle.text_of(scenario))
        words = [word for key, value in settings.items() for word in ("--" + key.replace("_", "-"), "64MiB" if key == "memory" else str(value))]
        self.program("folder", "run", folder / f"{scenario}.toml", "--out", out, "--no-report", "--patience", f"{options.patience:.0f}s", *words, seconds=20, read=read)

    def probe(self):
        self.ask("lineage", "/lineage")
        self.ask("health", "/health")
        if self.random.random() < 0.2:
            run = self.pick()
            view = self.random.choice(["overview", "tiles", "timeline"])
            self.ask("view", f"/runs/{run}/{view}", digest=lambda body: type(body).__name__, right="list" if view == "timeline" else "dict")
            for number, name in list(runs[run].get("listed", {}).items())[-1:]:
                self.ask("piece", f"/pieces/{name}?local=true", run=run, part=number, digest=oracle.fingerprint, is_local=True)
            self.ask("unknown", f"/runs/{self.random.getrandbits(64):016x}")
            self.ask("guard", f"/runs/{run}", "DELETE", headers={"Authorization": "Bearer none"}, right=401)
            self.connections.clear()
            self.ask("guard", f"/runs/{run}/cancel", "POST", headers={"Authorization": f"Bearer {readers_token}"}, right=403)
            self.ask("guard", "/runs", headers={"Tidewarp-Cluster": "0" * 16}, right=503)

    def loop(self, gap, **acts):
        while not clients_stop.wait(self.random.expovariate(1 / gap)):
            try:
                getattr(self, self.random.choices(list(acts), list(acts.values()))[0])()
            except Exception:  # noqa: BLE001
                note("rig_error", t0=clock(), error=traceback.format_exc())
