#!/usr/bin/env python3
"""Computes a study's gap again from its files, by a plain time-dependent Dijkstra. Needs pyarrow.

    benchmarks/check-gap.py STUDY [TRIPS]

It shares no code with the router. It exits with 1 unless the times of every sampled trip, or of TRIPS of them, are
the study's to the millisecond, and the sample gives the study's gap.
"""

import heapq
import json
import sys
from bisect import bisect_right
from collections import defaultdict
from pathlib import Path

import pyarrow.parquet as pq

study = Path(sys.argv[1])


def rows(name, *columns, **options):
    return zip(*pq.read_table(study / name, columns=list(columns), **options).to_pydict().values())


def curves(name, *columns):
    """For each link, a list of times and a list of what goes with them."""
    found = defaultdict(lambda: ([], []))
    for link, time, value in rows(name, "link", *columns):
        found[link][0].append(time)
        found[link][1].append(value)
    return dict(found)


marks, waits = curves("link_times.parquet", "entered", "travel_ms"), curves("origin_waits.parquet", "depart", "entered")
empty_ms, tails, exits, centroids = {}, {}, defaultdict(list), set()
for link, tail, head, ms, is_centroid in rows("links.parquet", "link", "from_lp", "to_lp", "empty_ms", "enters_centroid"):
    empty_ms[link], tails[link] = ms, tail
    exits[tail].append((link, head))
    centroids.update([head] * is_centroid)


def leave(link, now, is_first):
    if is_first and link in waits and (ahead := bisect_right(waits[link][0], now)):
        now = max(now, waits[link][1][ahead - 1])
    times, values = marks.get(link, ((), ()))
    after = bisect_right(times, now)
    if not 0 < after < len(times):
        return now + empty_ms[link]
    past, ahead = now - times[after - 1], times[after] - now
    return now + (values[after - 1] * ahead + values[after] * past) // (past + ahead)


def fastest(origin, destination, depart):
    """Its time, and its links."""
    settled, heap = set(), [(depart, origin, ())]
    while True:
        now, node, links = heapq.heappop(heap)
        if node == destination:
            return now - depart, links
        if node not in settled and (node == origin or node not in centroids):
            settled.add(node)
            for link, head in exits[node]:
                if head not in settled:
                    heapq.heappush(heap, (leave(link, now, node == origin), head, (*links, link)))


def driven(links, depart):
    now = depart
    for position, link in enumerate(links):
        now = leave(link, now, position == 0)
    return now - depart


def best(origin, destination, depart, links):
    if origin != destination or not links:
        return fastest(origin, destination, depart)
    before, way = fastest(origin, tails[links[-1]], depart)
    return leave(links[-1], depart + before, before == 0) - depart, (*way, links[-1])


def judged(origin, destination, depart, links):
    return driven(links, depart), best(origin, destination, depart, links)[0]


def gap(times):
    return sum(own - best for own, best in times) / max(1, sum(best for _, best in times))


record = json.loads((study / "study.json").read_text())
sample = {row[0]: row[1:] for row in rows("gap_sample.parquet", "trip", "own_ms", "best_ms")}
chosen = list(sample)[:: max(1, len(sample) // int(sys.argv[2])) if sys.argv[2:] else 1]
routes = rows("routes", "trip", "origin", "destination", "depart", "links", filters=[("trip", "in", chosen)])
found = {route[0]: judged(*route[1:]) for route in routes}
wrong = [trip for trip in chosen if found.get(trip) != sample[trip]]
claimed = record["gap"]
print(f"{len(found)} trips give a gap of {gap(found.values()):.4%}; the study says {claimed:.4%}; {len(wrong)} trips differ")
sys.exit(1 if wrong or abs(gap(sample.values()) - claimed) > 1e-12 else 0)
