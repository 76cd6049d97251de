"""Small made-up inputs, and the commands that import and run them. Only the standard library is needed."""
import csv
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import traceback
import zlib

CONTROL = "--control" in sys.argv[1:]


class Refused(Exception):
    """The program exited with 2, for bad input."""


def tidewarp(*args):
    done = subprocess.run([PROGRAM, *map(str, args)], check=False, capture_output=True, text=True, timeout=170)
    if done.returncode == 2:
        raise Refused(" ".join((done.stderr or done.stdout).split()))
    if done.returncode:
        raise RuntimeError(f"{args}: exit code {done.returncode}: {done.stderr}")
    return done.stdout


def write(files, folder="input"):
    for name, content in files.items():
        path = os.path.join(folder, name)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "wb") as file:
            file.write(content if isinstance(content, bytes) else content.encode())


def table(path):
    with open(path, newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def imported(kind, files, *options):
    """Imports into scenario/, and gives what the import printed."""
    write(files)
    said = tidewarp("import", kind, "input", "--out", "scenario", *options)
    print(said.strip())
    return said


def trips_in(said):
    return int(said.split(" links and ")[1].split()[0])


def run():
    """Runs scenario/ into run/, and gives the model's totals."""
    tidewarp("run", "scenario/scenario.toml", "--out", "run", "--sequential", "--no-report")
    with open("run/summary.json") as file:
        return json.load(file)["model"]


CONFIG = "short_length,long_length,speed\nmeter,kilometer,kph\n"


def pbf(nodes, ways, relations=()):
    """nodes: {id: (east_m, north_m[, tags])}; ways: {id: (nodes, tags)}; relations: [(tags, [(kind, id, role)])]."""
    def varint(n):
        out = b""
        while n > 127:
            out, n = out + bytes([n & 127 | 128]), n >> 7
        return out + bytes([n])
    zigzag = lambda n: n * 2 if n >= 0 else -n * 2 - 1
    number = lambda field, n: varint(field << 3) + varint(n)
    block = lambda field, data: varint(field << 3 | 2) + varint(len(data)) + data
    packed = lambda field, values: block(field, b"".join(map(varint, values))) if values else b""
    deltas = lambda ids: [zigzag(b - a) for a, b in zip([0, *ids], ids)]
    strings = {"": 0}
    index = lambda text: strings.setdefault(text, len(strings))
    tagged = lambda tags: packed(2, [index(k) for k in tags]) + packed(3, [index(v) for v in tags.values()])
    groups = [b"", b"", b""]
    for id, (east, north, *tags) in sorted(nodes.items()):
        lat, lon = round((45 + north / 111195) * 1e7), round((20 + east / 78627) * 1e7)
        groups[0] += block(1, number(1, zigzag(id)) + tagged(tags[0] if tags else {}) + number(8, zigzag(lat)) + number(9, zigzag(lon)))
    for id, (refs, tags) in sorted(ways.items()):
        groups[1] += block(3, number(1, id) + tagged(tags) + packed(8, deltas(refs)))
    for id, (tags, members) in enumerate(relations, 1):
        groups[2] += block(4, number(1, id) + tagged(tags) + packed(8, [index(m[2]) for m in members])
                           + packed(9, deltas([m[1] for m in members])) + packed(10, [["node", "way"].index(m[0]) for m in members]))
    data = block(1, b"".join(block(1, text.encode()) for text in strings)) + b"".join(block(2, g) for g in groups if g)
    def blob(kind, raw):
        body = number(2, len(raw)) + block(3, zlib.compress(raw))
        head = block(1, kind) + number(3, len(body))
        return struct.pack(">I", len(head)) + head + body
    return blob(b"OSMHeader", block(4, b"OsmSchema-V0.6")) + blob(b"OSMData", data)


def main(check, refusal_names=()):
    """`check` gives whether the result is right, and a line that says so. A refusal is a fix only if it has one of
    `refusal_names`, and never in the control."""
    global PROGRAM
    try:
        PROGRAM = os.path.abspath(shutil.which(os.environ["TIDEWARP"]))
        with tempfile.TemporaryDirectory() as work:
            os.chdir(work)
            try:
                is_right, line = check()
            except Refused as refusal:
                if CONTROL or not any(name.lower() in str(refusal).lower() for name in refusal_names):
                    raise
                is_right, line = True, f"refused, which is right too: {refusal}"
            finally:
                os.chdir("/")
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        print(f"could not bring the situation about: {error}")
        sys.exit(2)
    print(line)
    sys.exit(0 if is_right else 1)


MORNING = ("--period", "07:00-08:00")
LINKS = "link_id,from_node_id,to_node_id,directed,length,free_speed,lanes,capacity"


def triangle(**tables):
    """GMNS: `a` leads from node 1 to 2 in two minutes, and `b` and `c` go round by 3 in five. `link_csv=` replaces a file."""
    files = {
        "config.csv": CONFIG,
        "node.csv": "node_id,x_coord,y_coord\n1,0,0\n2,2000,0\n3,1000,2000\n",
        "link.csv": LINKS + "\na,1,2,1,2,60,2,1800\nb,1,3,1,2.5,60,2,1800\nc,3,2,1,2.5,60,2,1800\n",
    }
    return {**files, **{".".join(name.rsplit("_", 1)): text for name, text in tables.items()}}


def crossing(lanes, left, through, right, **tables):
    """GMNS: `in`, of so many lanes, leads in two minutes to node 2, and `l`, `t` and `r` lead on in one. With each's trips."""
    return triangle(
        node_csv="node_id,x_coord,y_coord\n1,0,-2000\n2,0,0\n3,-1000,0\n4,1000,0\n5,0,1000\n",
        link_csv=LINKS + f"\nin,1,2,1,2,60,{lanes},1800\nl,2,3,1,1,60,4,1800\nr,2,4,1,1,60,4,1800\nt,2,5,1,1,60,4,1800\n",
        demand_csv=f"o_zone_id,d_zone_id,volume\n1,3,{left}\n1,5,{through}\n1,4,{right}\n",
        **tables,
    )


def signal(lanes, phases):
    """The crossing's plan: phase 1 has 30 s of green in 60, and phase 2 has 22. For the turns into `l`, `t` and `r`, their
    "first,last" lanes and their phases."""
    turns = list(zip("ltr", lanes, phases))
    return {
        "movement_csv": "mvmt_id,node_id,ib_link_id,ob_link_id,start_ib_lane,end_ib_lane\n"
        + "".join(f"{to},2,in,{to},{own}\n" for to, own, _ in turns),
        "signal_timing_plan_csv": "timing_plan_id,controller_id,time_day,cycle_length\n1,2,11111111_0000_2400,60\n",
        "signal_timing_phase_csv": "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,ring,barrier,position\n"
        "1,1,2,30,4,1,1,1\n2,1,3,22,4,1,2,1\n",
        "signal_phase_mvmt_csv": "signal_phase_mvmt_id,timing_phase_id,mvmt_id,protection\n"
        + "".join(f"{to},{phase},{to},protected\n" for to, _, phase in turns),
    }


STREET = {"highway": "primary", "maxspeed": "60", "lanes": "2"}


def street_map(ways, demand, relations=(), nodes=None):
    """OpenStreetMap: nodes 1, 2, 3 and 4 lie a kilometre apart in a row. Streets join 1 to 2 and 3 to 4, and `ways` the
    rest. 5 and 6 lie just beside the middle, and 7 is 1.5 km off it."""
    if nodes is None:
        nodes = {}
    places = {1: (0, 0), 2: (1000, 0), 3: (2000, 0), 4: (3000, 0), 5: (1500, -8), 6: (1500, 8), 7: (1500, 1500), **nodes}
    return {"town.osm.pbf": pbf(places, {1: ([1, 2], STREET), 2: ([3, 4], STREET), **ways}, relations), "demand.csv": demand}


def mean_seconds():
    totals = run()
    return totals["travel_ms"] / totals["trips_finished"] / 1000


def classes():
    return {row["class_name"].lower(): row for row in table("scenario/classes.csv")} if os.path.exists("scenario/classes.csv") else {}


def is_listed_as_unused(said, name):
    return any("not used:" in line and name.lower() in line.lower() for line in said.splitlines())


def calibrated(counts):
    """The trips between each two zones after scenario/ has been calibrated to these counts."""
    write({"counts.csv": counts}, ".")
    tidewarp("assign", "scenario/scenario.toml", "--out", "study")
    print(tidewarp("calibrate", "study", "--counts", "counts.csv", "--holdout", "0%", "--out", "fitted").strip())
    trips = {}
    for row in table("fitted/demand.csv"):
        pair = row["o_zone_id"], row["d_zone_id"]
        trips[pair] = trips.get(pair, 0) + float(row["volume"])
    return trips
