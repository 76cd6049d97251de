"""Small networks, and the commands that the planner's reproducers share."""
import csv
import glob
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import zlib
from pathlib import Path

CONTROL = "--control" in sys.argv[1:]
UNITS = "short_length,long_length,speed,currency\nmeter,kilometer,kph,USD\n"
LINKS = "link_id,from_node_id,to_node_id,directed,length,free_speed,lanes,capacity"
PERIOD = ("--period", "07:00-08:00")


class Refused(Exception):
    """The program exited with 2, for bad input."""


def tidewarp(*args):
    done = subprocess.run([os.environ["TIDEWARP"], *map(str, args)], check=False, capture_output=True, text=True, timeout=300)
    said = done.stdout + done.stderr
    if done.returncode == 2:
        raise Refused(" ".join(said.split()))
    if done.returncode:
        raise RuntimeError(f"{args}: exit code {done.returncode}: {said}")
    return said


def write(files, folder="."):
    for name, content in files.items():
        path = Path(folder, name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else content.encode())


def table(heading, rows):
    return heading + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def record(path):
    return json.loads(Path(path).read_text())


def trips(rows):
    return table("o_zone_id,d_zone_id,volume", rows)


def fork(more=""):
    """From zone 1 to zone 2 is 10 minutes by `main`, or 20 by `old1` and `old2`. `back` returns, and zone 3 lies beyond zone 2."""
    links = [
        ("main", 11, 12, 1, 10, 60, 2, 1800),
        ("old1", 11, 13, 1, 6.5, 39, 2, 1800),
        ("old2", 13, 12, 1, 6.5, 39, 2, 1800),
        ("back", 12, 11, 1, 10, 60, 2, 1800),
        ("spur", 12, 14, 1, 3, 60, 2, 1800),
        ("return", 14, 12, 1, 3, 60, 2, 1800),
    ]
    return {
        "config.csv": UNITS,
        "node.csv": "node_id,x_coord,y_coord,zone_id\n11,0,0,1\n12,10000,0,2\n13,5000,4000,\n14,10000,3000,3\n",
        "link.csv": table(LINKS, links) + more,
    }


def street():
    """Zone 2 lies 5 km north of zone 1. 600 trips drive `up`, and 600 `down`."""
    return {
        "config.csv": UNITS,
        "node.csv": "node_id,x_coord,y_coord,zone_id\n11,0,0,1\n12,0,5000,2\n",
        "link.csv": table(LINKS, [("up", 11, 12, 1, 5, 60, 2, 1800), ("down", 12, 11, 1, 5, 60, 2, 1800)]),
        "demand.csv": trips([(1, 2, 600), (2, 1, 600)]),
    }


def with_column(text, heading, values, otherwise=""):
    """A table with one more column, whose values go by the first field of their rows."""
    first, *rows = text.splitlines()
    return table(f"{first},{heading}", [(row, values.get(row.split(",")[0], otherwise)) for row in rows])


def tables(*listed):
    """A `demand.toml`."""
    return "".join("[[table]]\n" + "".join(f"{key} = {json.dumps(it)}\n" for key, it in keys.items()) for keys in listed)


def imported(files, *options, out="roads", format="gmns"):
    """Gives what the import said."""
    write(files, f"{out}-files")
    path = f"{out}-files/map.osm.pbf" if format == "osm" else f"{out}-files"
    return tidewarp("import", format, path, "--out", out, *options)


def study(roads="roads", *options, out=None):
    out = out or f"{roads}-study"
    tidewarp("assign", f"{roads}/scenario.toml", "--out", out, "--no-report", *options)
    return out


def compare(base, project, *options, out="verdict"):
    """Gives the record, with what the command `said`."""
    write({f"{out}.toml": project})
    said = tidewarp("compare", base, "--project", f"{out}.toml", "--out", out, "--no-report", *options)
    return {**record(f"{out}/comparison.json"), "said": said}


def volumes(run):
    """By the user's ids of links."""
    import pandas

    stats = pandas.concat(map(pandas.read_parquet, glob.glob(f"{run}/link_stats/*.parquet")))
    sums, found = stats.groupby("link").volume.sum(), {}
    for row in rows_of(f"{run}/links.csv"):
        found[row["link_id"]] = found.get(row["link_id"], 0) + int(sums.get(int(row["link"]), 0))
    return found


def pbf(nodes, ways, relations=()):
    """`nodes` are (id, lon, lat, tags), `ways` (id, nodes, tags), and `relations` (id, [(kind, id, role)], tags)."""

    def number(value):
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)

    def zigzag(value):
        return value << 1 ^ value >> 63

    def field(key, value):
        return number(key << 3) + number(value) if isinstance(value, int) else number(key << 3 | 2) + number(len(value)) + value

    def packed(key, values):
        return field(key, b"".join(map(number, values)))

    def deltas(key, values):
        return packed(key, [zigzag(value - last) for value, last in zip(values, [0, *values])])

    def blob(kind, data):
        body = field(2, len(data)) + field(3, zlib.compress(data))
        head = field(1, kind) + field(3, len(body))
        return struct.pack(">I", len(head)) + head + body

    words = {"": 0}
    word = lambda text: words.setdefault(str(text), len(words))
    tagged = lambda tags: packed(2, map(word, tags)) + packed(3, map(word, tags.values()))
    place = lambda degrees: zigzag(round(degrees * 1e7))
    groups = [
        [field(1, field(1, zigzag(id)) + tagged(tags) + field(8, place(lat)) + field(9, place(lon))) for id, lon, lat, tags in nodes],
        [field(3, field(1, id) + tagged(tags) + deltas(8, refs)) for id, refs, tags in ways],
        [
            field(4, field(1, id) + tagged(tags) + packed(8, [word(it[2]) for it in members]) + deltas(9, [it[1] for it in members])
                  + packed(10, [["node", "way"].index(it[0]) for it in members]))
            for id, members, tags in relations
        ],
    ]
    block = field(1, b"".join(field(1, text.encode()) for text in words)) + b"".join(field(2, b"".join(it)) for it in groups if it)
    return blob(b"OSMHeader", field(4, b"OsmSchema-V0.6")) + blob(b"OSMData", block)


def expect(what, wanted, got, within=0):
    is_right = abs(got - wanted) <= within if within else got == wanted
    return is_right, f"expected {what} to be {wanted}, got {got}"


def main(check, right_refusals=()):
    """`check` gives whether the result is right, and a line. A refusal is right if it has one of `right_refusals`."""
    try:
        os.environ["TIDEWARP"] = os.path.abspath(shutil.which(os.environ["TIDEWARP"]))
        with tempfile.TemporaryDirectory() as work:
            os.chdir(work)
            try:
                is_right, line = check()
            except Refused as refusal:
                if CONTROL or not any(word.lower() in str(refusal).lower() for word in right_refusals):
                    raise
                is_right, line = True, f"expected the right figure or a refusal that names the doubt, got: {refusal}"
            finally:
                os.chdir("/")
    except Exception as error:  # noqa: BLE001
        print(f"expected to reach the situation, got: {error!r}")
        sys.exit(2)
    print(line)
    sys.exit(0 if is_right else 1)
