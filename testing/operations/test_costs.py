"""The processor time that commands take, and that they say they took. The kernel's count is the measure, so a busy machine does no harm."""

import json
import os
import resource
import time

import pytest


def timed(site, *words):
    """The seconds of processor time that a command takes."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    site.run(*words)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


@pytest.mark.parametrize("engine", [["--sequential"], ["--workers", 2]], ids=["sequential", "workers"])
def test_a_projects_core_hours_are_those_of_its_own_runs(site, engine):
    site.run("example", "town")
    (site.folder / "lane.toml").write_text('[[widen]]\nlinks = ["D2-E2"]\n')
    site.run("assign", "town/scenario.toml", "--sequential", "--no-report", "--out", "study")
    ranking = ["rank", "study", "town/project.toml", "lane.toml", "--seeds", 2, "--iterations", 1]
    began = time.monotonic()
    used = timed(site, *ranking, *engine, "--no-report", "--out", "out")
    # The kernel does not count a worker that outlives its agent.
    most = used if engine == ["--sequential"] else len(os.sched_getaffinity(0)) * (time.monotonic() - began)

    summary, record = (json.loads((site.folder / "out" / name).read_text()) for name in ("ranking.json", "chain-record.json"))
    for number, project in enumerate(["A bridge at Garden Street", "lane"], 1):
        own = sum(run["cpu_s"] for run in record["runs"] if f"project-{number}" in run["name"])
        assert own > 0
        assert 3600 * summary["core_hours"][project] == pytest.approx(own)
    assert 3600 * sum(summary["core_hours"].values()) < summary["cpu_s"] <= most


def import_square(site, side):
    """Of two-way streets with ten trips, into the folder of that name. Its links are numbered from 0."""
    nodes = range(side * side)
    streets = [(at, at + 1) for at in nodes if (at + 1) % side] + [(at, at + side) for at in nodes[:-side]]
    ends = streets + [(other, one) for one, other in streets]
    files = {
        "node.csv": ["node_id,x_coord,y_coord", *(f"{at},{at % side * 300},{at // side * 300}" for at in nodes)],
        "link.csv": [
            "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes",
            *(f"{number},{one},{other},true,300,50,1800,1" for number, (one, other) in enumerate(ends)),
        ],
        "config.csv": ["short_length,long_length,speed", "meter,meter,kph"],
        "demand.csv": ["o_node_id,d_node_id,volume", "1,3,10"],
    }
    (site.folder / f"{side}-files").mkdir()
    for name, lines in files.items():
        (site.folder / f"{side}-files" / name).write_text("\n".join(lines) + "\n")
    site.run("import", "gmns", f"{side}-files", "--out", side, "--rounds", 1)


def incidents(site, side, groups):
    tables = (f'\n[[incident]]\nfrom = "07:10"\nto = "07:30"\ncapacity = 0.5\nlinks = {ids}\n' for ids in groups)
    (site.folder / f"{side}/works.toml").write_text((site.folder / f"{side}/scenario.toml").read_text() + "".join(tables))
    return ["run", f"{side}/works.toml"]


def changes(site, side, groups):
    (site.folder / "slow.toml").write_text("".join(f"[[change]]\nlinks = {ids}\nspeed_kph = 30\n" for ids in groups))
    return ["assign", f"{side}/scenario.toml", "--iterations", 1, "--project", "slow.toml"]


@pytest.mark.parametrize("command", [incidents, changes])
def test_many_tables_cost_no_more_on_a_large_network_than_on_a_small_one(site, command):
    """On 40,000 links they may cost what they do on 1,000, and what the network does with a single table."""
    links, small, large = [str(number) for number in range(1000)], 17, 100

    def seconds(side, groups):
        return timed(site, *command(site, side, groups), "--sequential", "--no-report", "--out", f"{side}-{len(groups)}")

    import_square(site, small)
    import_square(site, large)
    apart = [[link] for link in links]
    assert seconds(large, apart) <= 2 * (seconds(small, apart) + seconds(large, [links]))
