"""An appraisal worked out from `docs/reference/appraisal.md` alone, with none of the program's code.

It values each seed of each run in each year, as a spreadsheet would, and keeps nothing but present values.
"""

import json
import math
from collections import defaultdict

import numpy as np
import pandas as pd

MILE_M = 1609.344
STUDENT_95 = {2: 12.706205, 3: 4.302653, 4: 3.182446, 5: 2.776445}
BENEFITS = ["time", "running", "crashes", "emissions", "residual"]


def discount(terms, year):
    def rate(of_year):
        later = [first for first in terms["later_rates"] if first <= of_year]
        return terms["later_rates"][max(later)] if later else terms["discount_rate"]

    base = terms["price_year"]
    back = math.prod(1 + rate(it) for it in range(base + 1, year + 1))
    return math.prod(1 + rate(it) for it in range(year + 1, base + 1)) / back


def in_year(year, by_year):
    years = sorted(by_year)
    return float(np.interp(year, years, [by_year[it] for it in years]))


def table(folder, name, project):
    rows = pd.read_parquet(folder / name)
    return rows[rows.project_name == project] if "project_name" in rows else rows


def changes_by_seed(terms, folder, record):
    """For each seed: the miles saved by class, the cost of the crashes avoided, and the tonnes saved by pollutant."""
    name, classes = record["project"], terms["classes"]
    trips, speeds, volumes = (
        table(folder, f"{it}.parquet", name) for it in ["trip_sums", "speed_sums", "link_volumes"]
    )
    before = {it.link: (it.link_id, it.length_m) for it in terms["links"].itertuples()}
    after = before | {it["link"]: (it["link_id"], it["length_m"]) for it in record["changes"]}
    for seed in range(1, len(record["seeds"]) + 1):
        miles, crashes, tonnes = defaultdict(float), 0.0, defaultdict(float)
        for row in trips[trips.seed == seed].to_dict("records"):
            miles[classes[row["class"]]] += (1 if row["case"] == "base" else -1) * row["distance_m"] / MILE_M
        for row in volumes[volumes.seed == seed].itertuples():
            for vehicles, links in [(row.base, before), (-row.project, after)]:
                if vehicles:
                    link_id, metres = links[row.link]
                    rows = terms["crashes"].get(terms["types"].get(link_id), terms["crashes"]["all"])
                    crashes += vehicles * metres / MILE_M / 1e6 * sum(rate * cost for rate, cost in rows.values())
        own = speeds[speeds.seed == seed]
        whole_kph = (360 * own.distance_dm // own.travel_ms.clip(lower=1)).rename("kph")
        own = own.groupby(["case", "class", whole_kph])[["distance_dm", "travel_ms"]].sum().reset_index()
        km = own.distance_dm / 1e4 * np.where(own.case == "base", 1, -1)
        kph = 360 * own.distance_dm / own.travel_ms.clip(lower=1)
        for pollutant, grams_a_km in terms["rates"].items():
            tonnes[pollutant] = float((km * np.interp(kph, terms["speeds"], grams_a_km)).sum()) / 1e6
        yield miles, crashes, tonnes


def value_run(terms, record, seeds, year):
    """One simulated period at a year's values, with how far the benefits may lie below and above their sum."""

    def value(name, column):
        return in_year(year, {when: row[column] for when, row in terms["values"][name].items()})

    def price(name):
        own_rate = terms["carbon_discount_rate"] if name == "co2" else None
        later = 1 if own_rate is None else (1 + own_rate) ** (terms["price_year"] - year) / discount(terms, year)
        return in_year(year, terms["prices"][name]) * later

    hours, classes = record["vehicle_hours_saved"], record.get("appraisal", {}).get("classes")
    base = {it["name"]: it["base"]["vehicle_hours"] for it in classes} if classes else {"car": 1.0}
    saved = {it["name"]: base[it["name"]] - it["project"]["vehicle_hours"] for it in classes or []}
    an_hour = {name: value(name, 0) * value(name, 1) for name in base}
    mean_hour = sum(an_hour[name] * base[name] for name in base) / sum(base.values())
    by_seed = np.array([
        [
            sum(value(name, 2) * it for name, it in miles.items()),
            crashes,
            sum(price(name) * it for name, it in tonnes.items()),
        ]
        for miles, crashes, tonnes in seeds
    ])
    noise = STUDENT_95[len(seeds)] * by_seed.sum(axis=1).std(ddof=1) / math.sqrt(len(seeds))
    return dict(zip(["running", "crashes", "emissions"], by_seed.mean(axis=0), strict=True)) | {
        "time": sum(an_hour[name] * it for name, it in (saved or {"car": hours["mean"]}).items()),
        "revenue": sum(it["project"]["tolls"] - it["base"]["tolls"] for it in classes or []),
        "below": noise + mean_hour * (hours["mean"] - hours["low"]),
        "above": noise + mean_hour * (hours["high"] - hours["mean"]),
    }


def records_in(folder):
    if (folder / "ranking.json").exists():
        return json.loads((folder / "ranking.json").read_text())["projects"]
    return [json.loads((folder / "comparison.json").read_text())]


def in_service(rows, first, year):
    """The share of a year in which the project is within its life."""
    with_life = sum(capital for when, capital, _, life in rows if life and when <= first)
    if sum(capital for when, capital, _, life in rows if not life and when <= year) >= with_life / 2:
        return 1
    ends = [(max(when, first) + life, capital) for when, capital, _, life in rows if life and when <= year]
    # Lives are drawn in halves of a year.
    return sum(sum(capital for end, capital in ends if end >= year + half) >= with_life / 4 for half in [0.5, 1]) / 2


def appraise(terms, project):
    """A row of `appraisal.csv`, or `None` if a verdict was withheld."""
    first, last = terms["opening_year"], terms["opening_year"] + terms["years"] - 1
    modelled, pv = {year for _, year, _, _ in terms["runs"]}, defaultdict(float)
    rows = terms["costs"][project]
    for folder, own_year, _, times in terms["runs"]:
        for record in (it for it in records_in(folder) if it["project"] == project):
            if record["effect"] == "unknown":
                return None
            seeds = list(changes_by_seed(terms, folder, record))
            for year in range(first, last + 1):
                weight = in_year(year, {it: float(it == own_year) for it in modelled}) * in_service(rows, first, year)
                for item, amount in value_run(terms, record, seeds, year).items():
                    pv[item] += amount * times * weight * discount(terms, year)

    for year, capital, _, life in rows:
        pv["capital"] += capital * discount(terms, year)
        if life and (terms["rules"] == "usdot" or terms["years"] < 60):
            pv["residual"] += capital * max(0, 1 - (last + 1 - max(year, first)) / life) * discount(terms, last)
    for year in range(first, last + 1):
        stated = [(when, upkeep) for when, _, upkeep, _ in rows if when <= year and upkeep is not None]
        yearly = sum(upkeep for when, upkeep in stated if when == max(stated)[0])
        pv["upkeep"] += yearly * in_service(rows, first, year) * discount(terms, year)

    benefits, cost = sum(pv[item] for item in BENEFITS), pv["capital"] + pv["upkeep"]
    if terms["rules"] == "usdot":
        top, bottom = benefits - pv["upkeep"], pv["capital"]
    elif terms["toll_collector"] == "private":
        top, bottom = benefits, cost
    else:
        top, bottom = benefits - pv["revenue"], cost - pv["revenue"]
    ratios = {"bcr": top, "bcr_low": top - pv["below"], "bcr_high": top + pv["above"]}
    return (
        {f"pv_{item}": pv[item] for item in [*BENEFITS, "revenue"]}
        | {"pv_cost": cost, "npv": benefits - cost}
        | {name: it / bottom if bottom > 0 else math.nan for name, it in ratios.items()}
    )
