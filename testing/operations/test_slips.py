"""Slips that could lose results or leak them: folders that are not whole, shared disks, and a store that fails."""

import json
import random
import shutil
import signal
import socket
import threading
import time
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow.parquet as pq
import pytest
from conftest import PROJECT, until

TOWN = [PROJECT / "testing/blackbox/town.toml", "--set", "city.intersections=2500", "--set", "demand.trips=20_000"]


def remove(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink()


def outputs(folder):
    """Its tables, but for those that say how the work went."""
    paths = {path.relative_to(folder): path for path in folder.rglob("*.parquet") if path.name != "timeline.parquet"}
    return {name: pq.read_table(path) for name, path in paths.items() if not {"runs", "machines"} & set(name.parts)}


def interrupted(site, cluster):
    words = ["run", site.scenario(1, 150_000), "--out", "out", "--checkpoint-interval", "100ms", "--no-report"]
    command = site.spawn("command", *words, "--cluster", cluster.url())
    until("a part", (site.folder / "out/events/part-000001.parquet").exists)
    command.send_signal(signal.SIGINT)
    assert command.wait() == 3
    return next(iter(cluster.states()))


@pytest.mark.parametrize("end", ["cancel", "finish"])
def test_delete_spares_a_run_that_went_on_after_its_folder_stopped(site, end):
    cluster = site.cluster([0, 1, 2]).start()
    run = interrupted(site, cluster)
    before = cluster.status(run)["published_gvt"]
    assert cluster.order(f"/runs/{run}/resume", "POST", {}) == 204
    until("more rows", lambda: cluster.status(run).get("published_gvt", 0) > before)
    if end == "cancel":
        assert cluster.order(f"/runs/{run}/cancel", "POST", {"reason": "lunch"}) == 204
    until("its end", lambda: cluster.status(run).get("state") in ("stopped", "finished"))
    site.run("delete", "out", code=2)
    site.run("resume", "out", "--no-report")
    assert hash(site.run("follow", "out").stdout) == site.rows(1)


def test_delete_spares_a_stopped_run_whose_folder_lacks_its_tail(site):
    cluster, tail = site.cluster([0, 1, 2]).start(), site.folder / "out/events/tail.parquet"
    # A run that stops just at a part's end has no tail.
    while cluster.status(interrupted(site, cluster))["tables"][0]["rows"] % pq.read_metadata(tail.with_name("part-000000.parquet")).num_rows == 0:
        site.run("delete", "out")
        remove(site.folder / "out")
    remove(tail)
    site.run("delete", "out", code=2)


@pytest.mark.parametrize("verb", ["run", "assign"])
def test_delete_spares_a_run_whatever_its_folder_has_lost(site, verb):
    cluster = site.cluster([0, 1, 2]).start()
    cluster.run(verb, *TOWN, "--out", "out", "--no-report", *(["--iterations", 2] if verb == "assign" else []))
    whole, results = site.folder / "out", "final" if verb == "assign" else "."
    states = cluster.states()
    losses = ["trips", "link_stats", "trips/part-000000.parquet", "summary.json"]
    losses += [max((whole / results).glob("link_stats/*")).relative_to(whole / results)]
    for number, lost in enumerate(losses):
        for hidden in ([], ["index.json"]):
            copy = shutil.copytree(whole, site.folder / f"copy-{number}-{len(hidden)}") / results
            for name in [lost, *hidden]:
                remove(copy / name)
            assert site.run("delete", whole / results, copy, code=None).returncode, (lost, hidden)
            assert cluster.states() == states, (lost, hidden)


def test_no_disk_log_or_result_has_a_secret_and_only_the_agents_user_reads_a_run(site):
    (site.folder / "store").mkdir()
    clusters = [site.cluster([0, 1, 2]).start(), site.cluster([5, 6], "--store", f"file://{site.folder}/store").start()]
    for number, cluster in enumerate(clusters):
        cluster.run("run", site.scenario(1), "--out", f"out-{number}", "--trace")
        cluster.kill()
    site.cluster([3, 4]).start(3, 4, 0).finished(2)
    site.run("salvage", "d1", "d2", "--out", "salvaged", code=None)
    secrets = [site.token, (site.folder / "keys/ca.key").read_text().splitlines()[2]]
    for path in site.folder.rglob("*"):
        place = path.relative_to(site.folder)
        if path.is_file() and place.parts[0] != "keys" and path.stat().st_size < 10 << 20:
            assert not any(secret.encode() in path.read_bytes() for secret in secrets), place
        if path.suffix in (".parquet", ".scenario", ".state") and place.parts[0] in ("store", "d0", "d1", "d3"):
            assert any(not (site.folder / it).stat().st_mode & 0o055 for it in [place, *list(place.parents)[:-1]]), place


def test_an_agent_refuses_a_data_folder_that_is_in_use_under_another_name(site):
    cluster = site.cluster([0, 1, 2]).start(0, 1)
    (site.folder / "alias").symlink_to("d0")
    cluster.boot(2, "alias")
    assert cluster.agents[2].wait(60)


def test_delete_leaves_a_users_files_among_the_runs(site):
    cluster = site.cluster([0, 1, 2]).start()
    run = cluster.finished(1, copies=3)
    names = [f"{run}{end}" for end in (" notes.txt", ".parquet", "-notes.parquet", "-1-1.manifest.bak", "-copy.manifest")]
    names += [f"{next(site.folder.glob(f'd0/saved/{run}*.parquet')).name}.bak"]
    for name in names:
        (site.folder / "d0/saved" / name).write_text("mine")
    cluster.run("delete", run)
    cluster.kill()
    cluster.start().finished(2, copies=3)
    assert {path.name for path in site.folder.glob(f"d0/saved/{run}*")} == set(names)


class FailingStore(BaseHTTPRequestHandler):
    """It passes requests on, but for those that `server.fails` picks."""

    def do_GET(self):
        if status := self.server.fails(self.path):
            return self.send_error(status)
        link = HTTPConnection(*self.server.store)
        link.request(self.command, self.path, headers=dict(self.headers))
        answer = link.getresponse()
        self.send_response(answer.status)
        for header in answer.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(answer.read())

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.mark.parametrize("status", [403, 503])
def test_salvage_gives_the_whole_run_or_names_the_stores_error(site, status):
    store = (f"{site.network}.201", 9000)
    site.spawn("store", "--host", store[0], "--port", store[1], program="moto_server")
    until("the store", lambda: socket.socket().connect_ex(store) == 0)
    link = HTTPConnection(*store)
    link.request("PUT", "/runs")
    assert link.getresponse().status == 200
    site.environment |= {"AWS_ENDPOINT": "http://{}:{}".format(*store), "AWS_ALLOW_HTTP": "true"}
    site.environment |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
    cluster = site.cluster([0, 1], "--store", "s3://runs/cluster").start()
    cluster.finished(1)
    cluster.kill()
    proxy = ThreadingHTTPServer((f"{site.network}.202", 0), FailingStore)
    proxy.store = store
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    site.environment["AWS_ENDPOINT"] = "http://{}:{}".format(*proxy.server_address)
    for number, part in enumerate([".manifest", ".scenario", ".parquet", "list-type", f"{site.network}.1", "tombstones"]):
        proxy.fails = lambda path, part=part: part in path and status
        ended = site.run("salvage", "s3://runs/cluster", "--out", f"out-{number}", code=None)
        if ended.returncode:
            assert str(status) in ended.stdout + ended.stderr and "damaged" not in ended.stdout + ended.stderr, part
        else:
            assert json.loads((site.folder / f"out-{number}/summary.json").read_text())["state"] == "finished"
            site.run("verify", f"out-{number}")
    proxy.shutdown()


@pytest.mark.parametrize("where", [["--sequential"], ["--workers", 2]], ids=["sequential", "workers"])
@pytest.mark.parametrize("verb", ["run", "assign", "compare"])
def test_a_command_that_is_killed_again_and_again_leaves_the_right_folder(site, verb, where):
    site.run("example", "town")
    site.run("assign", "town/scenario.toml", "--sequential", "--no-report", "--out", "study")
    words = {
        "run": ["run", site.scenario(1, 15_000)],
        "assign": ["assign", *TOWN, "--gap", 0, "--iterations", 4],
        "compare": ["compare", "study", "--project", "town/project.toml", "--seeds", 2, "--iterations", 3],
    }[verb]
    site.run(*words, "--sequential", "--out", "right")
    out, seconds = site.folder / "out", 0.02
    while True:
        has_begun = (out / "run.json").exists() or (out / "chain.json").exists()
        command = site.spawn("command", *(["resume", out] if has_begun else [*words, *where, "--out", out]))
        time.sleep(random.uniform(0.5, 1) * (seconds := seconds * 1.2))
        command.kill()
        if command.wait() == 0:
            break
        assert command.returncode == -signal.SIGKILL, (site.folder / "command.log").read_text()[-500:]
        # A local run's agents end soon after their command.
        time.sleep(0.3)
    assert outputs(out) == outputs(site.folder / "right")
    assert (out / "report.html").exists() and not list(out.rglob("set-aside"))
