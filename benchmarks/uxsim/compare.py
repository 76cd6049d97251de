#!/usr/bin/env python3
"""Times UXsim's search for equilibrium on the network and the demand of a study. Needs `pip install uxsim duckdb`.

    taskset -c 0 benchmarks/uxsim/compare.py STUDY [ITERATIONS]

UXsim moves platoons of 5 in its C++ engine, and chooses among listed routes. Its own listing takes longer than the
search, so it is given each pair's 20 busiest routes of the study for nothing. Its gap is against those alone.
"""

import json
import random
import sys
import time
from collections import defaultdict
from pathlib import Path

import duckdb
from uxsim import World
from uxsim.DTAsolvers import SolverDUE

PLATOON, ROUTES = 5, 20
study, iterations = Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 35
summary = json.loads((study / "study.json").read_text())
links = duckdb.sql(f"""
    SELECT link::TEXT, from_lp::TEXT, to_lp::TEXT, ours.length_m, empty_ms / 1e3, capacity_per_hour / 3600, lanes
    FROM '{study}/links.parquet' ours JOIN '{study}/final/links.csv' USING (link)""").fetchall()
routes, trips = defaultdict(list), defaultdict(int)
for origin, destination, route, users in duckdb.sql(f"""
    SELECT origin::TEXT, destination::TEXT, links::TEXT[], count(*) AS users FROM '{study}/routes/*.parquet'
    GROUP BY ALL ORDER BY users DESC, 1, 2, 3""").fetchall():
    routes[origin, destination] = (routes[origin, destination] + [route])[:ROUTES]
    trips[origin, destination] += users
[(period_s,)] = duckdb.sql(f"SELECT (max(depart) - min(depart)) / 1e3 FROM '{study}/routes/*.parquet'").fetchall()
started = []


def world():
    started.append(time.process_time())
    made = World(deltan=PLATOON, tmax=period_s + 7200, print_mode=0, save_mode=0, random_seed=1, cpp=True)
    for node in sorted({end for link in links for end in link[1:3]}):
        made.addNode(node, 0, 0)
    for name, tail, head, metres, seconds, capacity, lanes in links:
        lanes = max(1, round(lanes))
        made.addLink(name, tail, head, metres, metres / seconds, number_of_lanes=lanes, capacity_out=capacity, merge_priority=lanes)
    draws, owed = random.Random(1), 0
    for (origin, destination), count in sorted(trips.items()):
        platoons, owed = divmod(count + owed, PLATOON)
        for platoon in range(platoons):
            made.addVehicle(origin, destination, (platoon + draws.random()) / platoons * period_s)
    return made


random.seed(1)
solver = SolverDUE(world, cpp=True)
solver.solve(iterations, route_sets=dict(routes), print_progress=False)
ends = started[2:] + [time.process_time()]
for number, (excess_s, total_s, end) in enumerate(zip(solver.t_gaps, solver.ttts, ends), 1):
    mean_s = total_s / summary["trips"]
    gap = excess_s / (mean_s - excess_s)
    print(f"iteration {number:3}  gap {gap:7.2%}  mean trip {mean_s / 60:.1f} min  {end - started[0]:.0f} core-seconds")
mean_minutes = 60 * summary["vehicle_hours"] / summary["trips"]
print(f"Tidewarp: gap {summary['gap']:.2%}, mean trip {mean_minutes:.1f} min, {summary['iterations']} iterations, {summary['wall_s']:.0f} s")
