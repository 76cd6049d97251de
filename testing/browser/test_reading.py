"""The examples of docs/reference/results.md, as they stand there, and the geometry as GDAL sees it."""

import csv
import io
import json
import re
import subprocess

import duckdb
import pytest
from rig import BRIDGE, ROOT, SMALL, tidewarp


def example(language):
    (code,) = re.findall(rf"```{language}\n(.*?)```", (ROOT / "docs/reference/results.md").read_text(), re.DOTALL)
    return code


def output(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def features(path):
    return list(
        csv.DictReader(
            io.StringIO(output("ogr2ogr", "-f", "CSV", "-lco", "GEOMETRY=AS_WKT", "/vsistdout/", path))
        )
    )


@pytest.fixture
def answers(one_bridge, monkeypatch):
    """What the DuckDB statements return, in the folder that holds `morning`."""
    monkeypatch.chdir(one_bridge.parent)
    return [duckdb.execute(statement).fetchall() for statement in duckdb.extract_statements(example("sql"))]


def test_duckdb_and_pandas_agree_with_the_summary(answers, one_bridge):
    by_hour, busiest, [(peak_rows,)] = answers
    finished = json.loads((one_bridge / "summary.json").read_text())["model"]["trips_finished"]
    assert sum(trips for _, trips, _ in by_hour) == finished
    assert BRIDGE in dict(busiest)
    frames = {}
    exec(example("python"), frames)
    assert frames["by_hour"]["count"].sum() == finished
    assert len(frames["peak"]) == peak_rows > 0
    assert frames["slowest"].link_id.notna().sum() == 5


def test_the_geometry_is_in_the_users_coordinates_and_joins_to_link_stats(answers):
    description = output("ogrinfo", "-so", "morning/links.fgb", "links")
    assert 'ID["EPSG",3735]' in description and "Geometry: Line String" in description
    assert f"Feature Count: {duckdb.read_csv('morning/links.csv').shape[0]}\n" in description

    subprocess.run(example("sh"), shell=True, check=True)
    joined = [feature for feature in features("peak.gpkg") if feature["volume"]]
    volumes = duckdb.sql(
        "SELECT link_id, volume::TEXT FROM 'peak.csv' JOIN 'morning/links.csv' USING (link)"
    ).fetchall()
    assert sorted((feature["link_id"], feature["volume"]) for feature in joined) == sorted(volumes)
    (bridge,) = [feature for feature in joined if feature["link_id"] == BRIDGE]
    assert bridge["WKT"] == "LINESTRING (1504000 1007000,1505000 1007000)"


def test_a_generated_city_has_geometry_on_request(tmp_path):
    tidewarp(
        "run",
        SMALL,
        "--sequential",
        "--out",
        tmp_path,
        "--set",
        "city.intersections=400",
        "--set",
        "demand.trips=500",
    )
    tidewarp("report", tmp_path, "--geometry")
    volumes = {int(link["link"]): int(link["total_volume"]) for link in features(tmp_path / "links.fgb")}
    expected = duckdb.sql(
        f"SELECT link, sum(volume) FROM '{tmp_path}/link_stats/*.parquet' GROUP BY link"
    ).fetchall()
    assert {link: volume for link, volume in volumes.items() if volume} == dict(expected)
