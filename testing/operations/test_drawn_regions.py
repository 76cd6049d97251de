"""A quick draw of the networks that `benchmarks/verdicts/drawn_regions.py` judges by the hundred."""

import subprocess

import pytest
from conftest import PROGRAM, PROJECT


@pytest.mark.parametrize("network", [12, 13, 14, 16, 24, 34])
def test_a_region_gives_the_whole_networks_verdict(network, tmp_path):
    script = PROJECT / "benchmarks/verdicts/drawn_regions.py"
    options = ["--iterations", "8", "--program", PROGRAM, "--work", tmp_path]
    ended = subprocess.run(
        [script, str(network), str(network), *options], capture_output=True, text=True, check=False
    )
    assert ended.returncode == 0, ended.stdout + ended.stderr
