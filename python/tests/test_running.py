import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import geopandas
import pandas as pd
import psutil
import pyarrow as pa
import pytest

import tidewarp

SMALL = Path(__file__).resolve().parents[2] / "scenarios/small.toml"
# Only a hang takes this long, however busy the machine.
HANG_S = 300


def test_a_run_gives_its_tables_in_order(town):
    run = tidewarp.run(town, out="-morning", workers=2, set={"seed": 2, "output.bin": "5m"})
    trips = run.table("trips")
    assert isinstance(trips, pa.Table) and trips.num_rows == run.summary["rows"]["trips"] > 0
    assert run.frame("trips").time.is_monotonic_increasing
    assert set(run.frame("link_stats", ["time"]).time % 900_000) == {0, 300_000, 600_000}
    assert run.tables == ["link_delays", "link_stats", "origin_waits", "timeline", "trips"] and run.report.exists()
    assert tidewarp.open("-morning").table("trips") == trips
    with pytest.raises(KeyError, match="link_stats"):
        run.table("trip")


def test_settings_may_be_lists_of_tables(town):
    closure = {"links": ["D2-E2"], "from": "07:00", "to": "07:15", "capacity": 0}
    run = tidewarp.run(town, out="closed", sequential=True, set={"incident": [closure]})
    stats = run.frame("link_stats").merge(town.links()).query("link_id == 'D2-E2'")
    assert stats.time.min() == 7.5 * 3_600_000


def test_links_have_lines_only_if_geopandas_is_installed(town, monkeypatch):
    run = tidewarp.run(town, out="morning", sequential=True, no_report=True)
    links = run.links()
    assert isinstance(links, geopandas.GeoDataFrame) and "Ferry Bridge" in set(links.street)
    assert links.total_volume.sum() == run.summary["model"]["traversals"]
    monkeypatch.setitem(sys.modules, "geopandas", None)
    plain = run.links()
    assert type(plain) is pd.DataFrame
    for column in ["link_id", "street", "lanes", "total_volume"]:
        assert list(plain[column]) == list(links[column])


def test_the_totals_of_a_sample_are_scaled_up_and_say_so(town, monkeypatch):
    whole = tidewarp.run(town, out="whole", sequential=True).links().total_volume.sum()
    quarter = tidewarp.import_network("gmns", town.path / "network", out="quarter", sample=0.25)
    with pytest.warns(tidewarp.ResultWarning, match="25% sample"):
        run = tidewarp.run(quarter, out="morning", sequential=True)
    assert run.expansion == 4 and run.links().total_volume.sum() == pytest.approx(whole, rel=0.03)
    monkeypatch.setitem(sys.modules, "geopandas", None)
    assert run.links().total_volume.sum() == 4 * run.summary["model"]["traversals"]


def test_errors_are_exceptions_with_the_programs_words(town):
    with pytest.raises(tidewarp.BadInput, match="^nowhere.toml"):
        tidewarp.run("nowhere.toml", out="morning")
    with pytest.raises(tidewarp.BadInput, match="--wokers"):
        tidewarp.run(town, out="morning", wokers=2)
    with pytest.raises(tidewarp.BadInput, match="found no node.csv\n  fix: "):
        tidewarp.import_network("gmns", ".", out="town")
    with pytest.raises(tidewarp.BadInput, match="not empty"):
        tidewarp.example(town.path)
    with pytest.raises(tidewarp.BadInput, match="holds no run"):
        tidewarp.open(".")


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_ending_python_leaves_a_run_to_resume(how):
    script = (
        f"import tidewarp; tidewarp.run({str(SMALL)!r}, out='city', workers=2, checkpoint_interval='100ms')"
    )
    python = subprocess.Popen(
        [sys.executable, "-c", script],
        stderr=subprocess.PIPE,
        text=True,
        process_group=0,
        # Tests that a shell started in the background inherit an ignored SIGINT, and a user's Python does not.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    wait_until(Path("city/trips/part-000000.parquet").exists)
    [program] = psutil.Process(python.pid).children()
    # A terminal, and a notebook too, signal the whole group.
    os.killpg(python.pid, how)
    said = python.communicate(timeout=HANG_S)[1]
    if how == signal.SIGINT:
        assert "Interrupted: " in said and "tidewarp.resume" in said and Path("city/summary.json").exists()
    wait_until(lambda: has_ended(program))

    stopped = tidewarp.open("city")
    saved = stopped.table("trips")
    assert not stopped.finished and "not finished" in repr(stopped)
    resumed = tidewarp.resume("city")
    assert resumed.finished and resumed.table("trips")[: len(saved)] == saved
    assert resumed.summary["digest"] == tidewarp.run(SMALL, out="whole", sequential=True).summary["digest"]


def test_ctrl_c_says_so_if_the_cluster_could_not_be_told(town):
    def press_ctrl_c(line):
        if line.startswith("still trying"):
            raise KeyboardInterrupt

    tidewarp.program.call("credentials", ["keys"], {}, progress=False)
    tidewarp.run(town, out="out", workers=2)
    Path("out/summary.json").unlink()
    request = json.loads(Path("out/run.json").read_text())
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        cluster = {"urls": [f"https://127.0.0.1:{closed.getsockname()[1]}"], "credentials": os.path.abspath("keys")}
        request["engine"] = {"cluster": {**cluster, "job": request["engine"]["local"]["job"]}}
        Path("out/run.json").write_text(json.dumps(request))
        with pytest.raises(tidewarp.Interrupted, match="may still be going on"):
            tidewarp.resume("out", progress=press_ctrl_c)


def test_the_guides_crash_works_as_it_is_typed():
    guide = (Path(__file__).resolve().parents[2] / "docs/guide/python.md").read_text()
    names = {"tidewarp": tidewarp}
    exec(next(block for block in guide.split("```python") if "crash =" in block).split("```")[0], names)
    assert names["run"].finished


def wait_until(condition):
    deadline = time.monotonic() + HANG_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
