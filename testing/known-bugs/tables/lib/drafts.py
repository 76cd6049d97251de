"""Imports a table, and if it is refused with a draft, imports that draft as it is printed."""
import subprocess

import rig


def by_its_draft(files):
    rig.write({**rig.star(), **files}, "first")
    done = subprocess.run([rig.PROGRAM, "import", "gmns", "first", "--out", "first-out"], capture_output=True, text=True, check=False)
    if "[[table]]" not in done.stderr:
        return rig.Import(files)
    print(done.stderr.splitlines()[0])
    draft = done.stderr[done.stderr.index("[[table]]"):]
    return rig.Import({**files, "demand.toml": draft}, "--demand", "roads-files/demand.toml")


PAIRS = [(o, d) for o in range(1, 7) for d in range(1, 7) if o != d]
