"""The keys that a cluster cannot do without."""

import re
import subprocess

import pytest
from conftest import PROGRAM


def test_new_credentials_are_synced(site):
    if subprocess.run(["strace", "true"], capture_output=True, check=False).returncode:
        pytest.skip("strace cannot trace here")
    site.run("-fy", "-e", "fsync", "-o", "calls", PROGRAM, "credentials", "new/keys", program="strace")
    synced = set(re.findall(r"fsync\(\d+<(.*)>\) += 0", (site.folder / "calls").read_text()))
    folder = site.folder.resolve()
    assert synced == set(map(str, [folder, folder / "new", *(folder / "new").rglob("*")]))
