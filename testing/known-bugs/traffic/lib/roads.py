"""Small hand-made networks, and the commands that the reproducers run on them."""
import atexit, json, os, shutil, subprocess, sys, tempfile
from pathlib import Path

WORK = Path(tempfile.mkdtemp())
atexit.register(shutil.rmtree, WORK, ignore_errors=True)


def tidewarp(command):
    done = subprocess.run([os.environ["TIDEWARP"], *command.split()], cwd=WORK, text=True, capture_output=True)
    if done.returncode != 0:
        print(f"`{command}` exited with {done.returncode}: {done.stderr[-300:]!r}")
        sys.exit(2)


def record(name):
    return json.loads((WORK / name).read_text())


def study(name, links, trips, options=""):
    """Each link is (id, from, to, metres, vehicles an hour), with one lane at 60 km/h. The trips leave within an hour."""
    tables = {
        "node": [["node_id"], *([node] for node in sorted({end for link in links for end in link[1:3]}))],
        "link": [["link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed"], *([*link, 1, 60] for link in links)],
        "demand": [["o_node_id,d_node_id,volume"], *trips],
    }
    (WORK / name).mkdir()
    for table, rows in tables.items():
        (WORK / name / f"{table}.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    tidewarp(f"import gmns {name} --period 07:00-08:00 --length-unit m --speed-unit kph {options} --out {name}/roads")
    tidewarp(f"assign {name}/roads/scenario.toml --sequential --out {name}/study")
    return record(f"{name}/study/study.json")


def verdict(shows, evidence):
    print(evidence)
    sys.exit(int(shows))
