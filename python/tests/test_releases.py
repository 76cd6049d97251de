"""What each release stored is read."""

import tarfile
from pathlib import Path

import pytest
import tidewarp

SAMPLES = Path(__file__).resolve().parents[2] / "crates/cli/tests/samples"
WITH_STUDIES = ["d2a2f1a", "bd93a2d", "ca1633c", "9ef12375", "211d5a8e", "5bfc0b4b"]


def unpack(release):
    with tarfile.open(SAMPLES / f"{release}.tar.xz") as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall()


@pytest.mark.parametrize("release", ["49da2ab", *WITH_STUDIES])
def test_its_runs_are_read(release):
    unpack(release)
    for out in ["city-stopped", "city-killed", "roads-stopped"]:
        part, whole = tidewarp.open(out), tidewarp.open(out.split("-")[0] + "-finished")
        assert whole.finished and not part.finished
        first, trips = part.table("trips"), whole.table("trips")
        assert 0 < len(first) < len(trips) == whole.summary["rows"]["trips"]
        assert first.equals(trips.slice(0, len(first)))


@pytest.mark.parametrize("release", ["49da2ab", *WITH_STUDIES])
def test_its_links_are_read(release):
    unpack(release)
    assert len(tidewarp.open("roads-finished").links()) == len(tidewarp.Network(Path("roads")).links()) == 48


@pytest.mark.parametrize("release", WITH_STUDIES)
def test_its_studies_and_comparisons_are_read(release):
    unpack(release)
    study, comparison = tidewarp.open("study"), tidewarp.open("comparison")
    assert study.finished and comparison.finished and not tidewarp.open("study-stopped").finished
    assert len(study.links()) == 48
    assert {name for name in study.tables if len(study.table(name)) == 0} <= {"origin_waits"}
    assert comparison.vehicle_hours_saved.mean > 0
    assert len(comparison.changes) == (0 if release == "d2a2f1a" else 2)
    for run in [study.final, comparison.base, comparison.project]:
        assert len(run.frame("trips")) == 960
