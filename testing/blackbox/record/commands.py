"""The real `tidewarp` command as a client, and what it leaves on the disk."""

import json
import signal
import subprocess
import tempfile
from pathlib import Path

import pyarrow as pa

from .clients import batches
from .history import now
from .rows import describe_folder


def execute(run, verb, *arguments, started=lambda process: None, **facts):
    """Runs a command to its end."""
    began = now()
    command = [run.binary, verb, *map(str, arguments)]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=run.environment)
    started(process)
    said = "".join(process.communicate())[-4000:]
    return run.history.add("command", began, verb=verb, exit_code=process.returncode, said=said, **facts)


def query(run, verb, *arguments):
    """Runs a command that prints JSON. Returns nothing if it printed none."""
    began = now()
    done = subprocess.run([run.binary, verb, *arguments, "--json"], capture_output=True, text=True, env=run.environment)
    if done.stdout:
        return done
    run.history.add("failed query", began, verb=verb, exit_code=done.returncode, said=done.stderr)


def ask_runs(run):
    """`tidewarp runs` as one more client. Its exit code stands for the header of an incomplete list."""
    began = now()
    if done := query(run, "runs", *run.cluster):
        facts = {"incomplete": done.stderr if done.returncode == 1 else None, "runs": json.loads(done.stdout)}
        status = 200 if done.returncode in (0, 1) else f"exit code {done.returncode}"
        return run.history.add("list", began, agent="tidewarp runs", status=status, **facts)


def ask_status(run):
    """`tidewarp status` as one more client."""
    began = now()
    if done := query(run, "status", *run.address):
        answer = {**json.loads(done.stdout), "overview": None}
        # As over HTTP, a run whose manifest is lost has a state and no tables.
        if "rows" in answer:
            answer["tables"] = [{"name": name, "rows": rows} for name, rows in answer["rows"].items()]
        status = 200 if done.returncode == 0 else f"exit code {done.returncode}"
        run.history.add("status", began, agent="tidewarp status", status=status, answer=answer)


def read_summary(folder):
    path = folder / "summary.json"
    return json.loads(path.read_text()) if path.exists() else None


def attend(run, verb, *arguments):
    """Runs `run` or `resume` to its end, and records the results folder as it was left."""
    command = execute(run, verb, *arguments, "--no-report", started=run.attendants.append)
    summary = read_summary(run.results)
    rows = {table: record_parts(run, run.results, table, "the results folder") for table in run.tables}
    facts = {"exit_code": command.exit_code, "said": command.said, "summary": summary, "rows": rows}
    facts["files"] = {table: sorted(path.name for path in (run.results / table).glob("*")) for table in run.tables}
    killed = command.exit_code == -signal.SIGKILL and run.attendants[-1] is run.killed_attendant
    return run.history.add("results", command.began, **facts, killed=killed)


def inspect(run, folder, verb, *arguments, accident=None, stray=None):
    """Runs a command that should leave a finished folder, and records the files in it."""
    command = execute(run, verb, *arguments)
    files = {table: list(describe_folder(folder / table)) for table in run.tables}
    facts = {"accident": accident, "stray": stray, "exit_code": command.exit_code, "folder": str(folder)}
    rows = {table: sum(file["rows"] for file in files[table]) for table in run.tables}
    return run.history.add("folder", command.began, **facts, rows=rows, said=command.said, files=files)


def salvage(run, disks):
    """Returns what can be read from these data folders alone: each table's rows up to the first gap, all that are found,
    and what its summary says of the furthest manifest.
    """
    with tempfile.TemporaryDirectory() as scratch:
        out = Path(scratch) / "salvaged"
        command = execute(run, "salvage", *disks, "--run", run.id, "--out", out)
        summary = read_summary(out)
        rows = {table: record_parts(run, out, table, "salvage") for table in run.tables}
        later = {table: sum(part["rows"] for part in describe_folder(out / "after-gaps" / table)) for table in rows}
    found = {table: rows[table] + later[table] for table in rows}
    facts = {"disks": [str(disk) for disk in disks], "exit_code": command.exit_code, "said": command.said[-300:]}
    furthest = summary and {key: summary[key] for key in ("published_gvt", "salvaged_gvt", "rows")}
    return {**facts, "rows": rows, "found": found, "furthest": furthest}


def read_run_id(folder):
    return f"{json.loads((folder / 'run.json').read_text())['engine']['cluster']['job']['run']:016x}"


def record_parts(run, folder, table, client):
    parts = list(describe_folder(folder / table))
    for part in parts:
        run.history.add("part", client=client, table=table, **part)
    return sum(part["rows"] for part in parts)


class Follower:
    """`tidewarp follow`, started again from its last row whenever it ends early."""

    def __init__(self, run, table):
        self.run, self.table = run, table
        self.row = 0
        self.complete = False

    def step(self):
        run, began, first_row = self.run, now(), self.row
        command = [
            run.binary,
            "follow",
            *run.address,
            "--table",
            self.table,
            "--from",
            str(self.row),
            "--format",
            "arrow",
        ]
        with tempfile.TemporaryFile() as errors:
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, env=run.environment) as process:
                try:
                    for self.row, _ in batches(run, process.stdout, self.table, self.row, "follow"):
                        pass
                except (OSError, pa.ArrowException):
                    # The exit code says why. A stream that is garbled or short shows as missing rows.
                    process.stdout.read()
            errors.seek(0)
            said = errors.read().decode()
        self.complete = process.returncode == 0
        facts = {"table": self.table, "first_row": first_row, "next_row": self.row}
        run.history.add("follow", began, **facts, exit_code=process.returncode, said=said)
