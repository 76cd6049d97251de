"""Draws projects at random for a finished study, so that nobody chooses the ones that come out well."""

import json
import random

import pyarrow.parquet as parquet

KINDS = ["widen", "close", "narrow", "slow", "bypass"]


def draw(study, count, seed, length=1):
    """Yields a name and the text of a project file, taking each kind in turn. Each changes `length` links in a row."""
    links, dice = roads(study), random.Random(seed)
    for number in range(count):
        kind = KINDS[number % len(KINDS)]
        weight = "delay" if kind == "widen" else "volume"
        link = dice.choices(links, [link[weight] for link in links])[0]
        changes = (change(kind, it) for it in road_from(link, links, length))
        yield f"{number}-{kind}", bypass(road_from(link, links, length + 2)) if kind == "bypass" else "".join(changes)


def roads(study):
    """The links that touch no centroid, each with its volume and its total delay."""
    links = {link["link"]: link | {"volume": 0, "delay": 0} for link in rows(study / "links.parquet")}
    for row in rows(study / "final/link_stats"):
        link = links[row["link"]]
        link["volume"] += row["volume"]
        link["delay"] += row["volume"] * max(0, row["mean_travel_ms"] - link["empty_ms"])
    centroids = {link["to_node_id"] for link in links.values() if link["enters_centroid"]}
    return [link for link in links.values() if not centroids & {link["from_node_id"], link["to_node_id"]}]


def rows(path):
    return parquet.read_table(path).to_pylist()


def speed_kph(link):
    return min(150, max(5, link["length_m"] / link["empty_ms"] * 3600))


def change(kind, link):
    table, key = {
        "widen": ("widen", "lanes = 1"),
        "close": ("close", ""),
        "narrow": ("change", "capacity_factor = 0.5"),
        "slow": ("change", f"speed_kph = {0.6 * speed_kph(link):.1f}"),
    }[kind]
    return f"[[{table}]]\nlinks = [{json.dumps(link['link_id'])}]\n{key}\n"


def road_from(first, links, length):
    """This link, and the busiest that follow it."""
    path = [first]
    for _ in range(length - 1):
        passed = {link["from_node_id"] for link in path}
        onward = [link for link in links if link["from_node_id"] == path[-1]["to_node_id"]]
        onward = [link for link in onward if link["to_node_id"] not in passed]
        path += sorted(onward, key=lambda link: link["volume"])[-1:]
    return path


def bypass(path):
    """A new road beside these links, a fifth shorter than they are."""
    first = path[0]
    return (
        f"[[add]]\nid = 'bypass'\nfrom = {json.dumps(first['from_node_id'])}\nto = {json.dumps(path[-1]['to_node_id'])}\n"
        f"length_m = {max(1, 0.8 * sum(link['length_m'] for link in path)):.0f}\nspeed_kph = {speed_kph(first):.1f}\n"
    )
