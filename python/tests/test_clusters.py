import json
import subprocess
import time
from pathlib import Path

import pytest
import tidewarp

PHOLD = Path(__file__).resolve().parents[2] / "scenarios/phold.toml"


def test_another_processs_run_is_listed_cancelled_and_salvaged(monkeypatch):
    slowly = ["--set", "phold.work_ns=5000000", "--set", "output.tables=[events]", "--workers", "2"]
    with subprocess.Popen(["tidewarp", "run", PHOLD, *slowly, "--out", "out"]) as process:
        try:
            while not any(Path("out").glob("events/part-*")):
                assert process.poll() is None
                time.sleep(0.1)
            assert [run["state"] for run in tidewarp.runs("out")] == ["running"]
            assert tidewarp.adopt("out") == []
            with pytest.raises(tidewarp.BadInput, match="no machine that is up holds a run from unlabelled"):
                tidewarp.adopt("out", from_="unlabelled")
            with pytest.raises(tidewarp.BadInput):
                tidewarp.delete("out")
            cluster = json.loads(Path("out/cluster.json").read_text())
            monkeypatch.setenv("TIDEWARP_TOKEN", cluster["token"])
            with pytest.raises(tidewarp.BadInput, match="cannot be drained: runs need 2 machines"):
                tidewarp.drain(cluster["machines"][0]["run_url"])
            tidewarp.drain(cluster["machines"][0]["run_url"], undo=True)
            tidewarp.cancel("out", reason="enough")
            assert process.wait() == 3
        finally:
            process.kill()
    assert "enough" in tidewarp.status("out")["reason"]
    disks = [saved.parent for saved in Path("out").glob("**/saved")]
    assert len(tidewarp.salvage(*disks, out="salvaged").table("events")) > 0
