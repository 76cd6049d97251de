"""A validation against a calculation from the study's tables that shares nothing with the program."""

import math
import random

import pandas as pd
import pytest
import tidewarp

HOUR = 3_600_000
GROUPS = ["Freeway", "Principal arterial", "minor_arterial", "=1+1"]


def clock(ms):
    return f"{ms // HOUR:02}:{ms % HOUR // 60_000:02}"


@pytest.fixture(scope="module")
def study(town, tmp_path_factory):
    settings = {"output.tables": "[trips,link_stats,events]"}
    return tidewarp.assign(town, out=tmp_path_factory.mktemp("study"), set=settings, sequential=True)


@pytest.fixture(scope="module")
def exits(study):
    """Each time that a vehicle left a link."""
    links = study.table("links").to_pandas()[["link", "link_id", "from_node_id", "to_node_id"]]
    return study.final.table("events").to_pandas().merge(links).sort_values(["trip", "time"])


def draw_counts(exits, seed):
    draws, rows = random.Random(seed), []
    for (link_id, tail, head), own in exits.groupby(["link_id", "from_node_id", "to_node_id"]):
        start = 7 * HOUR + draws.randrange(4) * HOUR // 4
        end = start + draws.choice([1, 2, 4]) * HOUR // 4
        modelled = int(own.time.between(start, end, inclusive="left").sum())
        count = round(modelled * draws.lognormvariate(0, 0.1 + 0.15 * seed)) + draws.choice([0, 0, 0, 0, 30, 600 * seed])
        screenline = draws.choice(["", "", "", "river", "-ring"]) if end - start == HOUR else ""
        rows.append((link_id, tail, head, clock(start), clock(end), count, screenline, draws.choice(GROUPS), draws.random() < 0.2, modelled, (end - start) / HOUR))
    headings = "link_id from_node_id to_node_id from to count screenline group held_out modelled hours"
    counts = pd.DataFrame(rows, columns=headings.split())
    # All the links of a screenline are counted at one time.
    counts["screenline"] += counts["from"].where(counts.screenline != "", "")
    ours, theirs = counts.modelled / counts.hours, counts["count"] / counts.hours
    counts["flow"] = theirs
    counts["geh"] = [math.sqrt(2 * (m - c) ** 2 / (m + c)) if m + c else 0 for m, c in zip(ours, theirs, strict=True)]
    counts["near"] = (ours - theirs).abs() <= theirs.map(lambda flow: 100 if flow < 700 else 400 if flow > 2700 else 0.15 * flow)
    counts["passes"] = counts.near | (counts.geh < 5)
    return counts


def figures(counts):
    rmse = math.sqrt(((counts.modelled / counts.hours - counts.flow) ** 2).mean()) / counts.flow.mean()
    counted, modelled = counts["count"].sum(), counts.modelled.sum()
    return pytest.approx([len(counts), counted, modelled, modelled / counted, 100 * rmse, counts.passes.mean()], abs=1e-3)


@pytest.mark.parametrize("seed", range(3))
def test_counts_their_sums_and_the_criteria(study, exits, seed):
    counts = draw_counts(exits, seed)
    counts.iloc[:, :9].to_csv("counts.csv", index=False)
    validation = tidewarp.validate(study, out="out", counts="counts.csv")

    own = validation.counts()
    assert own.modelled.tolist() == counts.modelled.tolist() and own.passes.tolist() == counts.passes.tolist()
    assert own.geh.tolist() == pytest.approx(counts.geh.tolist(), abs=1e-3)
    assert own.group.tolist() == counts.group.tolist() and own["from"].tolist() == counts["from"].tolist()

    fitted, summary = counts[~counts.held_out], pd.read_csv("out/summary.csv", keep_default_na=False, na_values=[""])
    bands = pd.cut(fitted.flow, [0, 250, 700, 1500, 2700.001, math.inf], right=False)
    expected = {
        "all": [fitted],
        "held_out": [counts[counts.held_out]],
        "group": [own for _, own in fitted.groupby(fitted.group.str.lower())],
        "volume": [own for _, own in fitted.groupby(bands, observed=True)],
        "screenline": [own for _, own in counts[counts.screenline != ""].groupby(["screenline", "from"])],
    }
    for by, parts in expected.items():
        rows = summary[summary.by == by][["n", "counted", "modelled", "ratio", "rmse_percent", "share_passing"]]
        assert rows.to_numpy().tolist() == [figures(part) for part in parts], by
    assert "'=1+1" in set(summary.name) and summary.name.str.startswith("'-ring").any()

    def error(part):
        return (part.modelled / part.hours).sum() / part.flow.sum() - 1

    lines = [abs(error(part)) < 0.05 for part in expected["screenline"]]
    ours, theirs = (fitted.modelled / fitted.hours).sum(), fitted.flow.sum()
    of_sum, r2 = math.sqrt(2 * (ours - theirs) ** 2 / (ours + theirs)), (fitted.modelled / fitted.hours).corr(fitted.flow) ** 2
    of_group = {name: error(part) for name, part in fitted.groupby("group")}
    held_out = counts[counts.held_out].passes.mean()
    criteria = {
        "tag_links": (fitted.passes.mean(), fitted.passes.mean() > 0.85),
        "tag_links_held_out": (held_out, held_out > 0.85),
        "tag_screenlines": (sum(lines) / len(lines), all(lines)),
        "tag_gap": (study.gap, study.gap < 0.001),
        "fhwa_flows": (fitted.near.mean(), fitted.near.mean() > 0.85),
        "fhwa_geh": ((fitted.geh < 5).mean(), (fitted.geh < 5).mean() > 0.85),
        "fhwa_total": (error(fitted), abs(error(fitted)) <= 0.05),
        "fhwa_total_geh": (of_sum, of_sum < 4),
        "fhwa_r2": (r2, r2 > 0.88),
        "fhwa_freeways": (of_group["Freeway"], abs(of_group["Freeway"]) <= 0.07),
        "fhwa_principal_arterials": (of_group["Principal arterial"], abs(of_group["Principal arterial"]) <= 0.1),
        "fhwa_minor_arterials": (of_group["minor_arterial"], abs(of_group["minor_arterial"]) <= 0.15),
    }
    judged = validation.criteria().dropna(subset="value")
    assert {row.key: (row.value, row.met) for row in judged.itertuples()} == {
        key: (pytest.approx(value, abs=1e-4), met) for key, (value, met) in criteria.items()
    }


def survey(exits):
    """The busiest stretches of three links, with the mean times of the vehicles that entered each in a half hour."""
    trips = exits.groupby("trip")
    stretches = pd.DataFrame({"entered": trips.time.shift(1)})
    for step in range(3):
        stretches[f"link{step}"], stretches[f"left{step}"] = trips.link_id.shift(-step), trips.time.shift(-step)
    stretches = stretches.dropna().assign(start=lambda rows: (rows.entered // (HOUR // 2) * (HOUR // 2)).astype(int))
    stretches = stretches[stretches.start.between(7 * HOUR, 8 * HOUR)]
    groups = sorted(stretches.groupby(["link0", "link1", "link2", "start"]), key=lambda group: -len(group[1]))
    for number, ((*links, start), own) in enumerate(groups[:40]):
        for step, link_id in enumerate(links):
            seconds = (own[f"left{step}"] - own.entered).mean() / 1000
            yield f"r{number}", step + 1, link_id, clock(start), clock(start + HOUR // 2), seconds


def test_journey_times_are_those_that_vehicles_took(study, exits):
    rows = pd.DataFrame(survey(exits), columns=["route", "sequence", "link_id", "from", "to", "cumulative_seconds"])
    rows.sample(frac=1, random_state=1).to_csv("journeys.csv", index=False)
    times = tidewarp.validate(study, out="out", journeys="journeys.csv").journey_times().set_index("route")
    driven = rows.groupby("route").cumulative_seconds.last()
    errors = (times.modelled / driven - 1).abs()
    assert len(times) == 40 and errors.median() < 0.03 and errors.max() < 0.15, errors

    # The same journeys, observed link by link, and some of them slower.
    factors = {route: [1, 1.1, 1.3, 2.5][number % 4] for number, route in enumerate(driven.index)}
    cumulative = rows.pop("cumulative_seconds")
    rows["link_seconds"] = cumulative.groupby(rows.route).diff().fillna(cumulative) * rows.route.map(factors)
    rows.to_csv("slower.csv", index=False)
    validation = tidewarp.validate(study, out="slower", journeys="slower.csv")
    slower, observed = validation.journey_times().set_index("route").loc[driven.index], driven * pd.Series(factors)
    passes = (times.modelled.loc[driven.index] - observed).abs() <= (0.15 * observed).clip(lower=60)
    assert slower.observed.tolist() == pytest.approx(observed.tolist(), abs=1e-3) and slower.passes.tolist() == passes.tolist()
    criterion = validation.criteria().set_index("key").loc["tag_journeys"]
    assert 0.3 < passes.mean() < 0.85 and (criterion.value, criterion.met) == (pytest.approx(passes.mean()), False)


def test_assign_validates_its_own_study(town):
    study = tidewarp.assign(town, out="study", counts=town.counts, journeys=town.journeys, sequential=True)
    again = tidewarp.validate(study, out="again", counts=town.counts, journeys=town.journeys)
    assert len(study.validation.counts()) > 20 and len(study.validation.journey_times()) > 1
    for name in ["validation.csv", "summary.csv", "journey_times.csv", "criteria.csv"]:
        assert (study.path / name).read_text() == (again.path / name).read_text()
    with pytest.raises(tidewarp.BadInput, match="--counts"):
        tidewarp.validate(study, out="nothing")
