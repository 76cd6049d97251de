"""A project's figures are those of its own comparison, whatever else is ranked. RANKING_DRAWS=10-50 tries other draws."""

import itertools
import os
import random

import office
import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")

DRAWS = range(*map(int, os.environ.get("RANKING_DRAWS", "0-2").split("-")))
QUIET = {"sequential": True, "progress": False}


def drawn_grid(dice):
    """Its streets differ in length and speed, so the base's distances drift. Gives their ids."""
    places = list(itertools.product(range(3), repeat=2))
    pairs = [(one, other) for one in places for other in places if abs(one[0] - other[0]) + abs(one[1] - other[1]) == 1]
    name = "n{0[0]}{0[1]}".format
    links = [(f"{name(a)}-{name(b)}", name(a), name(b), dice.randint(1000, 1500), dice.choice([40, 50, 70]), 600, 1, 0) for a, b in pairs]
    office.write_network([(name(it), 1000 * it[0], 1000 * it[1], at + 1) for at, it in enumerate(places)], links)
    zones = [1, 3, 5, 7, 9]
    office.write_trips("net/demand.csv", {pair: dice.randint(30, 90) for pair in itertools.permutations(zones, 2)})
    return [it[0] for it in links]


def figures(folder, projects):
    return office.appraise(folder, projects).projects().set_index("project").sort_index()


@pytest.mark.parametrize("draw", DRAWS)
def test_a_ranked_project_is_appraised_as_its_own_comparison_is(draw):
    dice = random.Random(draw)
    links = drawn_grid(dice)
    study = office.study(period="07:00-07:20")
    terms = {"seeds": 2, **QUIET, **({"elasticity": -0.3} if draw % 2 else {})}
    office.write("idle.toml", "[[change]]", f"links = ['{dice.choice(links)}']", "speed_factor = 1.0")
    office.write("lane.toml", "[[widen]]", f"links = {dice.sample(links, 2)}")
    # This one never settles, so it takes the base as far as the budget allows.
    office.write("jam.toml", "[[change]]", "links = ['n00-n01', 'n00-n10']", "capacity = 1")
    names = ["idle", "lane"]
    board = tidewarp.rank(study, [f"{it}.toml" for it in [*names, "jam"]], "board", budget=160, **terms)
    counts = board.projects().set_index("project").iterations
    assert counts["idle"] < counts["jam"]

    ranked = figures("board", names)
    assert list(ranked.loc["idle", ["pv_time", "pv_running", "pv_crashes", "pv_emissions", "bcr_high"]]) == [0] * 5
    for name in names:
        tidewarp.compare(study, f"{name}.toml", f"{name}-alone", iterations=int(counts[name]), **terms)
        assert dict(figures(f"{name}-alone", [name]).loc[name]) == pytest.approx(dict(ranked.loc[name]), nan_ok=True)

    # Work that goes on from the ranking finds the base as it was at that project's last iteration.
    said = []
    maps = tidewarp.compare("board", "idle.toml", "maps", sequential=True, progress=said.append)
    assert figures("maps", ["idle"]).equals(ranked.loc[["idle"]]) and (maps.path / "base/links.parquet").exists()
    office.write("again.toml", "[[change]]", f"links = ['{dice.choice(links)}']", "speed_factor = 1.0")
    tidewarp.rank("board", ["again.toml"], "more", sequential=True, progress=said.append)
    more = figures("more", [*names, "again"])
    assert list(more.loc["again"]) == list(more.loc["idle"]) == list(ranked.loc["idle"])
    assert not [line for line in said if "made again" in line and "first-plans" not in line and "usual" not in line]
