"""A congested grid with every rule of the road: classes, tolls, bans, penalties, signals, and changes through the day."""

import random
import subprocess
from itertools import product

CLASSES = [("car", 0.7, 1, 12), ("hov2", 0.2, 1, 30), ("truck", 0.1, 2.5, 50)]
# For a side of 7 or more.
PROJECT = """
[[add]]
id = "bypass"
from = "1_1"
to = "3_3"
length_m = 1200
speed_kph = 60
two_way = true

[[close]]
links = ["4_2-4_3"]
from = "07:20"
to = "07:40"

[[toll]]
cordon = ["3_3", "3_4", "4_3", "4_4"]
price = 0.3
classes = ["car"]

[[restrict]]
links = ["bypass"]
classes = ["truck"]

[[ban]]
nodes = ["4_5", "5_5", "5_4"]

[[signal]]
node = "2_3"
cycle = 50
greens = [
    { from = ["1_3-2_3", "3_3-2_3"], start = 0, length = 25 },
    { from = ["2_2-2_3", "2_4-2_3"], start = 28, length = 19 },
]
"""


def tables(side, trips, hours):
    """Rules that could cut a trip off lie only on inner streets that run east and west."""
    draws, places = random.Random(side), list(product(range(side), repeat=2))
    name = "{0[0]}_{0[1]}".format

    def around(x, y):
        return [it for it in [(x - 1, y), (x + 1, y), (x, y - 1), (x, y + 1)] if 0 <= min(it) <= max(it) < side]

    yield "config", "long_length,speed", "meter,kph"
    for at in places:
        yield "node", "node_id,x_coord,y_coord", f"{name(at)},{400 * at[0]},{400 * at[1]}"
        is_inner = len(around(*at)) == 4
        for to in around(*at):
            link, may_shut = f"{name(at)}-{name(to)}", is_inner and at[1] == to[1]
            uses = draws.choice(["", "", "", "", "auto", "hov2"]) if may_shut else ""
            figures = f"400,{draws.choice([40, 50, 60])},{draws.randint(900, 1800)},1,{uses},{draws.choice([0] * 9 + [0.2])}"
            heading = "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes,allowed_uses,toll"
            yield "link", heading, f"{link},{name(at)},{name(to)},true,{figures}"
            if may_shut and draws.random() < 0.15:
                change = draws.choice(["0,,,", "400,,,", ",20,,", ",,hov2,", ",,,1"])
                time = "11111111_{0:02}20_{0:02}45".format(7 + draws.randrange(hours))
                yield "link_tod", "link_id,time_day,capacity,free_speed,allowed_uses,toll", f"{link},{time},{change}"
        if not is_inner or sum(at) % 3:
            continue
        node = name(at)
        yield "signal_timing_plan", "timing_plan_id,controller_id,time_day,cycle_length", f"{node},{node},,60"
        for phase in (2, 4):
            heading = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,barrier,ring,position"
            yield "signal_timing_phase", heading, f"{node}p{phase},{node},{phase},27,3,{phase // 2},1,1"
        for before, to in product(around(*at), repeat=2):
            is_straight = before != to and (before[0] == to[0] or before[1] == to[1])
            if is_straight or before != to and draws.random() < 0.85:
                turn, penalty = f"{name(before)}>{node}>{name(to)}", 0 if is_straight else 4
                heading = "mvmt_id,node_id,ib_link_id,ob_link_id,penalty"
                yield "movement", heading, f"{turn},{node},{name(before)}-{node},{node}-{name(to)},{penalty}"
                yield "signal_phase_mvmt", "timing_phase_id,mvmt_id", f"{node}p{2 if before[1] == at[1] else 4},{turn}"
    for origin, to in {tuple(draws.sample(places, 2)): None for _ in range(trips // 20)}:
        yield "demand", "o_zone_id,d_zone_id,volume", f"{name(origin)},{name(to)},20"


def make(binary, folder, side, trips, hours):
    """Imports it into the folder, whose scenario.toml it returns."""
    files, network = {}, folder / "network"
    for file, heading, row in tables(side, trips, hours):
        files.setdefault(f"{file}.csv", [heading]).append(row)
    table = '[[table]]\nfile = "demand.csv"\nclass = "{}"\nscale = {}\npce = {}\nvot = {}\nperiod = "07:00-{}:00"'
    files["demand.toml"], files["../project.toml"] = [table.format(*it, 7 + hours) for it in CLASSES], [PROJECT]
    network.mkdir(parents=True)
    for file, lines in files.items():
        (network / file).write_text("\n".join([*lines, ""]))
    command = [binary, "import", "gmns", network, "--rounds", "3", "--out", folder]
    done = subprocess.run(command, check=False, capture_output=True, text=True)
    assert done.returncode == 0 and "not used" not in done.stdout + done.stderr, done
    return folder / "scenario.toml"
