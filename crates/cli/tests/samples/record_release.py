#!/usr/bin/env python3
"""Has a build store one of everything, and packs that into NAME.tar.xz beside this script.

    record_release.py PROGRAM NAME

It needs etcd, as an agent does. Only a release's own build may write that release's sample. The name `state` is for the
present build, and holds only the stopped runs whose state a later one should load.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

PROGRAM, NAME = Path(sys.argv[1]).resolve(), sys.argv[2]
SAMPLES = Path(__file__).resolve().parent
HOSTS = [f"127.77.0.{host}:7400" for host in (1, 2, 3)]
# Short steps leave time to interrupt a run that has few events.
SLOWLY = "--workers 2 --step 100 --checkpoint-interval 100ms"
FOR_WEEKS = (
    "--set end=800:00 --set demand.trips=300000 --set demand.profile=[['07:00',1.0],['790:00',0.0]] "
    "--set output.tables=[link_stats] --set output.bin=100h"
)
# Every edition of the rules of the road gives this other rows.
SAMPLE = "sample/scenario.toml --set start=07:05 --set incident=[{links=['5-6'],from='07:10',to='07:30',capacity=0.2}]"

CITY = """model = "traffic"
seed = 7
start = "07:00"
end = "09:00"
[city]
intersections = 100
[demand]
trips = 1500
mean_links = 6
profile = [["07:00", 1.0], ["08:30", 0.0]]
[[incident]]
x = 0.5
y = 0.5
radius = 0.2
from = "07:05"
to = "07:40"
capacity = 0.02
"""
PHOLD = """model = "phold"
seed = 1
[phold]
lps = 64
start_events = 2
remote_ppm = 100_000
reach = 0
lookahead = 100
mean_delay = 1000
end = 20_000
work_ns = 400000
[output]
tables = ["events"]
"""
PROJECT = '[[widen]]\nlinks = ["5-6", "9-10"]\nlanes = 1\n'


def start(line):
    return subprocess.Popen([PROGRAM, *line.split()], stdout=subprocess.DEVNULL, start_new_session=True)


def ok(line):
    assert start(line).wait() == 0, line


def knows(word, command=""):
    return word in subprocess.run([PROGRAM, *command.split(), "-h"], check=False, capture_output=True, text=True).stdout.split()


def wait_for(is_so):
    deadline = time.time() + 60
    while not is_so():
        assert time.time() < deadline
        time.sleep(0.001)


def read(name):
    return json.loads(Path(name).read_text()) if Path(name).exists() else {}


def has_parts(out):
    return any(Path(out, table, "part-000001.parquet").exists() for table in ["link_stats", "events"])


def has_runs(count):
    return lambda out: len(read(f"{out}/chain-record.json").get("runs", [])) >= count


def break_off(line, out, how=signal.SIGINT, is_due=has_parts):
    """`how` is a signal for the command, or another command."""
    command = start(f"{line} --out {out}")
    wait_for(lambda: is_due(out))
    ok(f"{how} {out}") if isinstance(how, str) else command.send_signal(how)
    assert command.wait() in (3, -signal.SIGKILL), f"{out} came to its end too soon"


def write_grid():
    """Sixteen nodes, with more trips from west to east than the middle links can take."""
    Path("files").mkdir()
    Path("files/config.csv").write_text("long_length,speed\nmeter,kph\n")
    nodes = [f"{node},{node % 4 * 400},{node // 4 * 300}\n" for node in range(16)]
    Path("files/node.csv").write_text("node_id,x_coord,y_coord\n" + "".join(nodes))
    pairs = [(node, node + 1) for node in range(16) if node % 4 < 3] + [(node, node + 4) for node in range(12)]
    links = ["link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity\n"]
    for low, high in pairs:
        is_middle = high == low + 1 and low % 4 == 1
        shape = f"{400 + 7 * low},{1 if is_middle else 1 + low % 2},{40 + 10 * (low % 3)},{300 if is_middle else 1200}"
        links += [f"{a}-{b},{a},{b},{shape}\n" for a, b in [(low, high), (high, low)]]
    Path("files/link.csv").write_text("".join(links))
    Path("files/demand.csv").write_text("o_node_id,d_node_id,volume\n4,7,450\n8,11,350\n0,15,100\n14,1,60\n")


def local_runs():
    Path("city.toml").write_text(CITY)
    Path("phold.toml").write_text(PHOLD)
    if NAME == "state":
        # Nothing need stay readable that is not yet released.
        subprocess.run(["tar", "-xf", SAMPLES / "ca1633c.tar.xz", "./roads", "./sample"], check=True)
    else:
        write_grid()
        ok("import gmns files --period 07:00-08:00 --out roads")
        ok("import gmns files --period 07:00-07:30 --sample 0.4 --out sample")
    scenarios = {"city": "city.toml", "roads": "roads/scenario.toml", "sample": SAMPLE, "phold": "phold.toml"}
    for model, scenario in scenarios.items():
        ok(f"run {scenario} --workers 2 --out {model}-finished")
        break_off(f"run {scenario} {SLOWLY}", f"{model}-stopped")
    if NAME != "state":
        break_off(f"run city.toml {SLOWLY}", "city-killed", signal.SIGKILL)
        # The first release made no part of so few rows.
        is_due = has_parts if NAME != "49da2ab" else lambda _: not time.sleep(0.3)
        break_off(f"run city.toml {FOR_WEEKS} --sequential", "weeks-sequential", is_due=is_due)
        break_off(f"run city.toml {SLOWLY}", "city-cancelled", "cancel" if knows("cancel") else signal.SIGINT)


def studies():
    Path("project.toml").write_text(PROJECT)
    assign, compare = "assign roads/scenario.toml", "compare study --project project.toml --seeds 2 --iterations 4"
    for line, out in [(assign, "study"), (compare, "comparison")]:
        ok(f"{line} --sequential --out {out}")
        break_off(f"{line} --workers 2", f"{out}-stopped", is_due=has_runs(6))
        break_off(f"{line} --sequential", f"{out}-killed", signal.SIGKILL, has_runs(7))


def planning():
    """Rankings, regions, tolls and calibrations, which the samples have from `211d5a8e` on."""
    Path("toll.toml").write_text('name = "Toll"\ncost = 2\n[[toll]]\nlinks = ["5-6"]\nprice = 1\n')
    Path("counts.csv").write_text("link_id,count\n4-5,400\n6-7,410\n8-9,300\n10-11,310\n0-1,90\n")
    short = "--seeds 2 --iterations 4"
    for line, out in [
        (f"rank study project.toml toll.toml {short}", "ranking"),
        (f"compare study --project toll.toml {short}", "tolled"),
        (f"compare study --project project.toml {short} --region 1", "region"),
        ("calibrate study --counts counts.csv --rounds 2", "calibration"),
    ]:
        ok(f"{line} --sequential --out {out}")
        break_off(f"{line} --workers 2", f"{out}-stopped", is_due=has_runs(6))


def cluster():
    """The power is cut while one run goes on and another waits. The third disk is from before a deletion."""
    ok("credentials keys")
    agent = f"agent --hosts {','.join(HOSTS)} --credentials keys --cores 1"
    processes = [start(f"{agent} --address {host} --data cluster/data-{at}") for at, host in enumerate(HOSTS)]
    try:
        there = f"--cluster https://{HOSTS[0]} --credentials keys"
        ok(f"run city.toml {there} --copies 3 --out cluster/city-deleted")
        ok(f"run roads/scenario.toml {there} --out cluster/roads-finished")
        break_off(f"run city.toml {there} {SLOWLY}", "cluster/city-cancelled", "cancel" if knows("cancel") else signal.SIGINT)
        time.sleep(2)
        shutil.copytree("cluster/data-2/saved", "backup")
        if knows("delete"):
            ok("delete cluster/city-deleted")
        else:
            Path("cluster/city-deleted").rename("cluster/city-finished")
        has_queue = knows("--runs-at-once", "run")
        there += " --runs-at-once 1" * has_queue
        processes.append(start(f"run phold.toml {there} {SLOWLY} --out cluster/phold-running"))
        wait_for(lambda: has_parts("cluster/phold-running"))
        if has_queue:
            processes.append(start(f"run city.toml {there} --out cluster/city-queued"))
            wait_for(lambda: read("cluster/city-queued/run.json"))
            status = [PROGRAM, "status", "cluster/city-queued", "--json"]
            wait_for(lambda: b'"queued"' in subprocess.run(status, check=False, capture_output=True).stdout)
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
    shutil.rmtree("cluster/data-2/saved")
    Path("backup").rename("cluster/data-2/saved")
    for secrets in ["keys", *Path("cluster").glob("*/etcd/private"), *Path().glob("*/local/credentials")]:
        shutil.rmtree(secrets)


def is_worth_keeping(entry):
    """A member of etcd never starts from its disk."""
    return None if "/etcd/" in entry.name and not entry.name.endswith("/council") else entry


with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    local_runs()
    if NAME != "state":
        if knows("assign"):
            studies()
        if knows("rank"):
            planning()
        cluster()
    time.sleep(1)
    with tarfile.open(SAMPLES / f"{NAME}.tar.xz", "w:xz") as archive:
        archive.add(".", filter=is_worth_keeping)
