#!/usr/bin/env python3
"""Runs the reproducers of bugs. Those of open bugs are expected to fail, and those of mended ones to pass. See README.md."""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[1]
VERDICTS = {0: "not seen", 1: "shows"}
# Python also exits with 1 when the reproducer itself breaks.
TRACEBACK = re.compile(r"^Traceback .*\n(?: .*\n)+(\S.*)", re.M)
# A busy machine can cause these in a sound reproducer.
IMPATIENCE = re.compile(r"Timeout|ConnectionRe(set|fused)Error")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs or groups; by default all")
    parser.add_argument("--steady", action="store_true", help="only those that can fail the tests")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that none should show")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3), help="reproducers at a time")
    parser.add_argument("--seconds", type=float, default=3600, help="what has not ended after this long is untested")
    return parser.parse_args()


def environment():
    target = Path(os.environ.get("CARGO_TARGET_DIR", PROJECT / "target")).resolve()
    defaults = {
        "CARGO_TARGET_DIR": target,
        "TIDEWARP": target / "debug/tidewarp",
        "TIDEWARP_SIMULATOR": target / "debug/tidewarp-simulator",
        "TIDEWARP_ETCD": PROJECT / ".tools/etcd",
    }
    paths = {name: os.path.abspath(os.environ.get(name, default)) for name, default in defaults.items()}
    if missing := [path for path in paths.values() if not os.path.exists(path)]:
        sys.exit(f"not found: {', '.join(missing)}")
    paths["TIDEWARP_RELEASES"] = os.path.abspath(os.environ.get("TIDEWARP_RELEASES", PROJECT / ".tools/releases"))
    search = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"], "/usr/sbin", "/sbin"])
    return {**os.environ, **paths, "PATH": search, "PYTHONDONTWRITEBYTECODE": "1"}


def is_mended(bug: Path) -> bool:
    return (bug / "mended").exists()


def is_steady(bug):
    return (bug / "steady").exists() or is_mended(bug)


def choose(names, only_steady):
    """The steady ones come first, since only they can fail the tests."""
    bugs = sorted(repro.parent for repro in HERE.glob("*/*/repro"))
    if unknown := set(names) - {name for bug in bugs for name in (bug.name, bug.parent.name)}:
        sys.exit(f"no reproducer is called {', '.join(unknown)}")
    chosen = [bug for bug in bugs if not names or {bug.name, bug.parent.name} & set(names)]
    chosen = [bug for bug in chosen if is_steady(bug) or not only_steady]
    return sorted(chosen, key=lambda bug: not is_steady(bug))


def judge(bug: Path, code: int, said: str, is_control: bool) -> str:
    is_binding = is_steady(bug) and not is_control
    if errors := TRACEBACK.findall(said):
        return "BROKEN" if is_binding and not any(map(IMPATIENCE.search, errors)) else "untested"
    if is_binding and is_mended(bug):
        return {0: "mended", 1: "BACK"}.get(code, "untested")
    return "GONE" if is_binding and code == 0 else VERDICTS.get(code, "untested")


def reproduce(bug, is_control, variables, deadline):
    """Gives the verdict, and the reproducer's last words."""
    if time.monotonic() >= deadline:
        return "untested", "there was no time left"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, tempfile.TemporaryFile() as log:
        files = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        variables = {**variables, "TMPDIR": scratch}
        command = [bug / "repro", *["--control"] * is_control]
        process = subprocess.Popen(command, cwd=PROJECT, env=variables, start_new_session=True, **files)
        try:
            code = process.wait(deadline - time.monotonic())
        except subprocess.TimeoutExpired:
            return "untested", "it did not end in time"
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        log.seek(0)
        said = log.read().decode(errors="replace").strip()
    return judge(bug, code, said, is_control), said.rsplit("\n", 1)[-1][:200]


def main():
    options, variables = parse_options(), environment()
    # A shell's background job ignores SIGINT, and so would the commands that a reproducer interrupts.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    deadline = time.monotonic() + options.seconds

    def report(bug):
        began = time.monotonic()
        verdict, said = reproduce(bug, options.control, variables, deadline)
        print(f"{verdict:8} {time.monotonic() - began:4.0f} s  {bug.name}: {said}", flush=True)
        return verdict

    with ThreadPoolExecutor(options.jobs) as pool:
        counts = Counter(pool.map(report, choose(options.names, options.steady)))
    print(f"Of the known bugs, {counts['shows']} show, {counts['not seen']} were not seen, {counts['mended']} stay mended, "
          f"and {counts['untested']} are untested.")
    if counts["BACK"]:
        sys.exit(f"{counts['BACK']} had been mended, and have come back.")
    if counts["GONE"]:
        sys.exit(f"{counts['GONE']} are gone. Rename the file `steady` of each to `mended`, and delete its link in README.md.")
    if counts["BROKEN"]:
        sys.exit(f"{counts['BROKEN']} ended with a traceback. Run each by itself to see why.")


if __name__ == "__main__":
    main()
