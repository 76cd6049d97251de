#!/usr/bin/env python3
"""Computes a study's gap again from its files, by a plain time-dependent Dijkstra. Needs pyarrow.

    benchmarks/check-gap.py STUDY [TRIPS]

It shares no code with the router. It exits with 1 unless the times of every sampled trip, or of TRIPS of them, are
the study's to the millisecond, no trip is forgiven more than the reference allows, and the sample gives the study's gap.
"""

import heapq
import json
import math
import sys
from bisect import bisect_left, bisect_right
from collections import defaultdict
from pathlib import Path

import pyarrow.compute as pc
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


def traps(link):
    """The first moment at which each closure would catch a vehicle that enters, and what that adds."""
    times, values = marks.get(link, ((), ()))
    jumps = (mark for mark in range(1, len(times)) if times[mark] == times[mark - 1] + 1)
    return [(times[mark], values[mark] - values[mark - 1]) for mark in jumps if values[mark] > values[mark - 1]]


def warily(links, depart):
    """A route's time if it is caught by each closure that it would escape by a minute or less."""
    now = depart
    for position, link in enumerate(links):
        risks = [added for caught, added in traps(link) if now < caught <= now + 60_000]
        now = leave(link, now, position == 0) + sum(risks[:1])
    return now - depart


def luckily(links, depart):
    """A route's time if it escapes a closure by leaving a minute sooner."""
    entries = ((link, depart + driven(links[:position], depart)) for position, link in enumerate(links) if traps(link))
    is_close = any(abs(caught - now) <= 60_000 for link, now in entries for caught, _ in traps(link))
    return min(driven(links, depart), driven(links, max(0, depart - 60_000 * is_close)))


def read_lines() -> dict[int, list[tuple[int, int, int, int]]]:
    """When each vehicle reached a link's end and left it, its headway and its trip, for the links that are on record or unused."""
    parts = (pq.read_table(part, columns=["links"]) for part in (study / "routes").glob("*.parquet"))
    used = {link for part in parts for link in pc.list_flatten(part["links"]).unique().to_pylist()}
    lines: dict[int, list[tuple[int, int, int, int]]] = {link: [] for link in empty_ms.keys() - used}
    table = f"runs/{record['iterations']:03}-loading/crossings"
    if (study / table).exists():
        for tail, head, place, *crossing in rows(table, "from", "lp", "from_exit", "arrived", "left", "headway_ms", "trip"):
            # Only imported networks have parallel links, and they number their exits in order.
            between = [link for link, end in exits[tail] if end == head]
            lines.setdefault(exits[tail][place][0] if between[1:] else between[0], []).append(tuple(crossing))
    return lines


def really_saved(trip: int, own: list[int], other: list[int]) -> float:
    """What the other way offered, behind the vehicles that drove it. It has no bound unless both ways are on record."""
    while own and other and own[0] == other[0]:
        own, other = own[1:], other[1:]
    while own and other and own[-1] == other[-1]:
        own, other = own[:-1], other[:-1]
    crossed = [crossing for link in own for crossing in lines.get(link, ()) if crossing[3] == trip]
    if not own or len(crossed) != len(own) or any(link not in lines for link in other):
        return math.inf
    now = crossed[0][0] - empty_ms[own[0]]
    for link in other:
        now += empty_ms[link]
        if ahead := bisect_left(lines[link], (now,)):
            _, left, headway, _ = lines[link][ahead - 1]
            now = max(now, left + headway)
        # Whatever held up the vehicle whose place it takes holds it up too.
        for arrived, left, *_ in lines[link][ahead : ahead + 1]:
            now = left if arrived <= now else now
    return crossed[-1][1] - now


def judged(trip, origin, destination, depart, links):
    """Its two times, and as much of the study's doubt of them as is allowed. Only routes that begin alike share a fork."""
    own, (least, way), doubt = driven(links, depart), best(origin, destination, depart, links), sample[trip][2]
    if not doubt:
        return own, least, 0
    other = warily(way, depart)
    may_be_in_sight = other > least or way[:1] == tuple(links[:1])
    sure = luckily(links, depart) - other - other // 100 if may_be_in_sight else own - other
    if way[:1] == tuple(links[:1]):
        sure = min(sure, really_saved(trip, links, list(way)))
    return own, least, min(doubt, own - least - max(sure, 0))


def gap(times):
    return sum(own - best - doubt for own, best, doubt in times) / max(1, sum(best for _, best, _ in times))


record = json.loads((study / "study.json").read_text())
lines = read_lines()
sample = {row[0]: row[1:] for row in rows("gap_sample.parquet", "trip", "own_ms", "best_ms", "doubt_ms")}
chosen = list(sample)[:: max(1, len(sample) // int(sys.argv[2])) if sys.argv[2:] else 1]
routes = rows("routes", "trip", "origin", "destination", "depart", "links", filters=[("trip", "in", chosen)])
found = {route[0]: judged(*route) for route in routes}
wrong = [trip for trip in chosen if found.get(trip) != sample[trip]]
claimed = record["gap"]
print(f"{len(found)} trips give a gap of {gap(found.values()):.4%}; the study says {claimed:.4%}; {len(wrong)} trips differ")
sys.exit(1 if wrong or abs(gap(sample.values()) - claimed) > 1e-12 else 0)
