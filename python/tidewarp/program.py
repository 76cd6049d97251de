"""Running the `tidewarp` program."""

import contextlib
import ctypes
import functools
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterable, Mapping
from importlib.metadata import files

from .errors import BadInput, Different, Interrupted, Stopped, TidewarpError, Unsettled
from .options import StrPath, as_arguments
from .progress import Progress, showing

ERRORS = {2: BadInput, 3: Stopped, 4: Different, 5: Unsettled}
# What the program says of a failure begins with one of these, and runs to its last line.
FAILURE_HEADINGS = ("error: ", "stopped: ", "different: ", "unsettled: ")
UNCONFIRMED = "may still be going on"
PR_SET_PDEATHSIG = 1


@functools.cache
def path() -> str:
    """The program of this very installation, whatever is on the PATH."""
    for file in files("tidewarp") or []:
        if file.name == "tidewarp":
            return str(file.locate())
    raise TidewarpError("the tidewarp program was not installed with this package; install it again")


def call(
    command: str, arguments: Iterable[StrPath], options: Mapping[str, object], progress: Progress
) -> str:
    """Returns what the program printed on standard output."""
    prctl = ctypes.CDLL(None).prctl
    with (
        tempfile.TemporaryFile("w+", encoding="utf-8") as output,
        showing(progress) as show,
        subprocess.Popen(
            [path(), command, *as_arguments(options), "--", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.PIPE,
            encoding="utf-8",
            errors="replace",
            # Ctrl-C must reach the program once, from here, since a second one ends it abruptly.
            start_new_session=True,
            # It still ends when Python does, as when a notebook's kernel is restarted.
            preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGTERM),
        ) as process,
    ):
        try:
            failure = follow(process, show)
        except KeyboardInterrupt:
            doubt = f"the cluster could not be told, so the work {UNCONFIRMED}; " if UNCONFIRMED in stop(process) else ""
            raise Interrupted(f"{doubt}whatever was saved stays, and tidewarp.resume(folder) carries on") from None
        except BaseException:
            stop(process)
            raise
        if process.returncode != 0:
            message = failure or f"tidewarp {command} ended with status {process.returncode}"
            raise ERRORS.get(process.returncode, TidewarpError)(message)
        output.seek(0)
        return output.read()


def follow(process: subprocess.Popen[str], show: Callable[[str], object]) -> str:
    """Shows progress until the program ends, and returns what it said of any failure."""
    failure = ""
    for line in process.stderr or []:
        if failure or line.startswith(FAILURE_HEADINGS):
            failure += line
        # Warnings are raised afterwards, from the folder's record.
        elif not line.startswith("warning: "):
            show(line.rstrip())
    process.wait()
    return failure.partition(": ")[2].strip()


def stop(process: subprocess.Popen[str]) -> str:
    """Waits while the program saves what it can, and returns what it said. Each further Ctrl-C is passed on."""
    said = ""
    while process.returncode is None:
        process.send_signal(signal.SIGINT)
        with contextlib.suppress(KeyboardInterrupt):
            said += process.communicate()[1]
    return said
