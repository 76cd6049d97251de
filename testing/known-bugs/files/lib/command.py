"""Runs the program in a temporary folder, under a cap on its memory and its time."""

import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import namedtuple
from pathlib import Path

PROGRAM = os.path.abspath(os.environ["TIDEWARP"])
CONTROL = "--control" in sys.argv
Outcome = namedtuple("Outcome", "code seconds mib text")


def capped(*words, seconds=30, gib=4):
    """The code is None if the time ran out. `seconds` in the outcome are those of the processor."""
    limit = lambda: resource.setrlimit(resource.RLIMIT_DATA, (gib << 30, gib << 30))
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen([PROGRAM, *map(str, words)], stdin=subprocess.DEVNULL, stdout=output, stderr=output, preexec_fn=limit)  # noqa: PLW1509
        deadline, is_late = time.monotonic() + seconds, False
        while not (ended := os.wait4(process.pid, os.WNOHANG))[0]:
            if time.monotonic() > deadline and not is_late:
                os.kill(process.pid, 9)
                is_late = True
            time.sleep(0.005)
        process.returncode = os.waitstatus_to_exitcode(ended[1])
        output.seek(0)
        text = output.read(1 << 20).decode(errors="replace").strip()
    return Outcome(None if is_late else process.returncode, round(ended[2].ru_utime + ended[2].ru_stime, 2), ended[2].ru_maxrss >> 10, text)


def must(*words, **caps):
    outcome = capped(*words, **caps)
    if outcome.code != 0:
        raise RuntimeError(f"tidewarp {words[0]} gave {outcome.code}: {outcome.text[-400:]}")
    return outcome


def write(path, text):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text if isinstance(text, str) else "".join(f"{line}\n" for line in text))
    return path


def main(case):
    """`case` gives whether the bug shows, and a line that says what was expected and what came."""
    folder = tempfile.mkdtemp(prefix="stress-")
    os.chdir(folder)
    try:
        shows, line = case()
        code = int(bool(shows))
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        code, line = 2, f"The situation could not be brought about: {str(error)[-300:]}"
    finally:
        os.chdir("/")
        shutil.rmtree(folder, ignore_errors=True)
    print(line)
    sys.exit(code)


def town():
    """Writes the example town, which has the zones 1 to 10, and goes into it."""
    must("example", "town")
    os.chdir("town")


def import_demand(file, *options, **caps):
    """Gives the outcome, and the number of trips that were imported, if any were."""
    shutil.rmtree("imported", ignore_errors=True)
    outcome = capped("import", "gmns", "network", "--demand", file, *options, "--out", "imported", **caps)
    found = re.search(r"links and (\d+) trips", outcome.text)
    return outcome, found and int(found[1])


def clock(seconds):
    return f"{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
