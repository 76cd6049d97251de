"""What the reproducers of this group share: a temporary folder, the program, and small made-up networks."""

import csv
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv


class Refused(Exception):
    """The program exited with 2."""


def tidewarp(*words):
    done = subprocess.run([os.environ["TIDEWARP"], *map(str, words)], capture_output=True, text=True, timeout=280, check=False)
    if done.returncode == 2:
        raise Refused(done.stderr.strip())
    if done.returncode:
        raise RuntimeError(f"tidewarp {words[0]} exited with {done.returncode}: {done.stderr[-1500:]}")
    return done.stdout + done.stderr


def write(path, text):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text if isinstance(text, str) else "".join(f"{line}\n" for line in text))
    return path


def rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def record(path):
    return json.loads(Path(path).read_text())


def network(folder, nodes, links, more=""):
    """nodes: (id, x, y, zone). links: (id, name, from, to, metres, km/h, capacity of a lane, lanes, ...), one way each."""
    write(f"{folder}/config.csv", ["dataset_name,short_length,long_length,speed,currency", "made up,meter,meter,kph,USD"])
    write(f"{folder}/node.csv", ["node_id,x_coord,y_coord,zone_id"] + [",".join(map(str, node)) for node in nodes])
    write(
        f"{folder}/link.csv",
        ["link_id,name,from_node_id,to_node_id,length,free_speed,capacity,lanes" + more + ",directed"]
        + [",".join(map(str, link)) + ",true" for link in links],
    )


def grid(folder, side, trips, seed):
    """A grid with slow streets, a few fast roads and a zone at every second node. Gives its table of trips."""
    draw = random.Random(seed)
    name = lambda x, y: f"n{x}_{y}"
    places = [(x, y) for x in range(side) for y in range(side)]
    zones = {place: number + 1 for number, place in enumerate(p for p in places if (p[0] + p[1]) % 2 == 0)}
    links = []
    for x, y in places:
        for u, v in [(x + 1, y), (x, y + 1)]:
            if u < side and v < side:
                is_fast = (y == v and y in (0, side - 1)) or (x == u and x in (0, side - 1))
                figures = (draw.randint(1000, 1300), 80 if is_fast else draw.choice([40, 50]), 1200 if is_fast else 600, 1)
                for one, other in [(name(x, y), name(u, v)), (name(u, v), name(x, y))]:
                    links.append((f"{one}-{other}", "", one, other, *figures))
    network(folder, [(name(x, y), 1000 * x, 1000 * y, zones.get((x, y), "")) for x, y in places], links)
    table = {}
    for _ in range(trips):
        pair = tuple(draw.sample(sorted(zones.values()), 2))
        table[pair] = table.get(pair, 0) + 1
    return table


def table(path, volumes):
    return write(path, ["o_zone_id,d_zone_id,volume"] + [f"{o},{d},{v}" for (o, d), v in sorted(volumes.items())])


def appraise(name, runs, costs, more="", crashes=True, values="all,2030,20,1.25,0.4"):
    """Writes an office's files into a new folder and appraises them. Gives the rows of appraisal.csv by project."""
    write(f"{name}/appraisal.toml", 'currency = "USD"\nprice_year = 2028\ndiscount_rate = "5%"\nopening_year = 2030\nyears = 25\nrules = "usdot"\n' + more)
    write(f"{name}/runs.csv", ["folder,year,period,times_a_year"] + [f"../{run}" for run in runs])
    write(f"{name}/values.csv", ["class,year,value_per_person_hour,occupancy,cost_per_mile", values])
    write(f"{name}/costs.csv", ["project,year,capital,maintenance,life_years", *costs])
    if crashes:
        write(f"{name}/crashes.csv", ["facility_type,severity,per_million_vehicle_miles,cost_each", "all,fatal,0.01,10000000", "all,injury,0.5,150000"])
    tidewarp("appraise", f"{name}/appraisal.toml", "--out", f"{name}/out")
    figure = lambda cell: float(cell) if cell else None
    return {row.pop("project"): {key: figure(cell) for key, cell in row.items()} for row in rows(f"{name}/out/appraisal.csv")}


def main(case):
    """`case` gives whether the bug shows, and a line that says what was expected and what came."""
    folder = tempfile.mkdtemp(prefix="office-")
    os.chdir(folder)
    try:
        shows, line = case()
        code = int(bool(shows))
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        code, line = 2, f"The situation could not be brought about: {str(error)[-300:]}"
    finally:
        os.chdir("/")
        shutil.rmtree(folder, ignore_errors=True)
    print(line)
    sys.exit(code)


BRIDGE = "A bridge at Garden Street"
BRIDGE_COSTS = [f"{BRIDGE},2029,9000000,40000,50"]


def town():
    """Writes the example town, goes into it, and makes its study."""
    tidewarp("example", "town")
    os.chdir("town")
    tidewarp("assign", "scenario.toml", "--skim-minutes", "0", "--out", "study")


def towns_trips():
    return {(int(row["o_zone_id"]), int(row["d_zone_id"])): float(row["volume"]) for row in rows("network/trips.csv")}


def in_words(interval):
    return "{mean:.1f} ({low:.1f} to {high:.1f})".format(**interval)


def card_of(page, title):
    """The note and the rows of the table under a title, as a browser shows them. Both are empty if there is none."""
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        tab = browser.new_page()
        tab.goto(Path(page).absolute().as_uri())
        found = tab.evaluate(
            """(title) => {
                let card = [...document.querySelectorAll("h2, h3")].find((it) => it.textContent.startsWith(title));
                while (card && !card.matches(".card")) card = card.parentElement;
                const rows = [...(card?.querySelectorAll("tr") ?? [])].filter((row) => row.querySelector("td"));
                const cells = (row) => [...row.cells].map((cell) => cell.innerText.replaceAll("\\n", " "));
                return { note: card?.innerText.split("\\n").filter(Boolean)[1] ?? "", rows: rows.map(cells) };
            }""",
            title,
        )
        browser.close()
    return found


def bottleneck(trips=2200, more_nodes=(), more_links=(), more_trips=None, demand=None):
    """Imports a road from zone 1 to zone 2 whose last kilometre has one lane, and makes its study. `lane.toml` widens that."""
    links = []
    for one, other, metres, lanes in [("a", "b", 5000, 2), ("b", "c", 1000, 1), *more_links]:
        links += [(one + other, "", one, other, metres, 60, 1800, lanes), (other + one, "", other, one, metres, 60, 1800, lanes)]
    network("net", [("a", 0, 0, 1), ("b", 5000, 0, ""), ("c", 6000, 0, 2), *more_nodes], links)
    table("net/demand.csv", {(1, 2): trips, (2, 1): 1500, **(more_trips or {})})
    tidewarp("import", "gmns", "net", *(["--demand", demand] if demand else ["--period", "07:00-08:00"]), "--out", "roads")
    tidewarp("assign", "roads/scenario.toml", "--out", "study")
    write("lane.toml", '[[widen]]\nlinks = ["bc"]\n')


def modelled(counts):
    """The study's own vehicles for each of some (link, from, to)."""
    write("places.csv", ["link_id,from,to,count"] + [",".join(count) + ",1" for count in counts])
    shutil.rmtree("own", ignore_errors=True)
    tidewarp("validate", "study", "--counts", "places.csv", "--out", "own")
    return [float(row["modelled"]) for row in rows("own/validation.csv")]


def criteria(name, lines):
    """Validates the study against these lines of counts, and gives the rows of criteria.csv by their keys."""
    tidewarp("validate", "study", "--counts", write(f"{name}.csv", lines), "--out", name)
    return {row["key"]: row for row in rows(f"{name}/criteria.csv")}


def counted_links():
    return sorted({row["link_id"] for row in rows("counts.csv")})


def empty_road(toll):
    """Imports a wide road of five minutes with 2,000 trips, whose hour is worth 20, and makes its study."""
    links = [("in", "", "a", "b", 5000, 60, 1800, 4, toll), ("out", "", "b", "a", 5000, 60, 1800, 4, 0)]
    network("net", [("a", 0, 0, 1), ("b", 5000, 0, 2)], links, more=",toll")
    table("net/demand.csv", {(1, 2): 2000})
    tidewarp("import", "gmns", "net", "--period", "07:00-08:00", "--vot", "20", "--out", "roads")
    tidewarp("assign", "roads/scenario.toml", "--out", "study")


def each_morning(office, item):
    """The sum of an item in the opening year, over its 250 mornings."""
    return sum(float(row["amount"]) for row in rows(f"{office}/out/by_year.csv") if (row["year"], row["item"]) == ("2030", item)) / 250
