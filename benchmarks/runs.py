"""What the benchmarks of local runs share: starting a run, and knowing its right answer."""

import contextlib
import json
import pathlib
import subprocess
import tempfile

TIDEWATER = pathlib.Path(__file__).resolve().parents[1] / "scenarios/tidewater.toml"
# The whole city, but only the busiest 100 minutes of its morning: about a third of the work.
PEAK = ['start="06:40"', 'end="08:20"', "demand.trips=14000000"]

# What `tidewarp run --sequential` gives as digest and event_digest. --oracle works them out again.
DIGESTS = {
    "tidewater": ("38ff4c2c0e93688d", "c309b3557841ad94"),
    "peak": ("9fbb86408b5456cb", "1ec661d2f27955bd"),
    "even": ("1219c7cef06e6f8a", "50e9c936c757f2cb"),
    "jumping": ("4b37ed0f2b0d3b4a", "c1b59c1b1571f3e4"),
    "rollback": ("0000000000000000", "919ceb2df7fb6c28"),
    "gridlock": ("7f8d8bc7cdf609c4", "5d6aa0f229fc47ad"),
    "other-seed": ("51b52eea9408e251", "91399042db9812a9"),
    "phold-all-remote": ("0000000000000000", "0733c339428c23bf"),
    "phold-dense": ("0000000000000000", "d6ba1488e886cdcc"),
    "phold-no-locality": ("0000000000000000", "f49d54b0757ed5c4"),
    "phold-no-lookahead": ("0000000000000000", "31247c599fb80525"),
    "phold-sparse": ("0000000000000000", "1ff9d5a89c48b205"),
    "rounds": ("0000000000000000", "203f025f35169c37"),
    "strip": ("4d37868712fcafc2", "d5fe3e9b890ef938"),
}


def add_options(parser):
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="changes the scenario; without --oracle, runs are then checked only against each other",
    )
    parser.add_argument("--peak", action="store_true", help="cuts the main job down to its peak")
    parser.add_argument("--oracle", action="store_true", help="runs the sequential engine first")
    parser.add_argument("--flags", default="", help="more flags for every run, as in --flags='--lead 4'")
    parser.add_argument("--scratch", help="a folder for the results, which are deleted")


def unloaded(process, folder):
    return contextlib.nullcontext()


@contextlib.contextmanager
def finished_run(options, program, scenario, flags, meanwhile=unloaded):
    """Gives a run's summary and its folder, which lasts until the block is left."""
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        folder = pathlib.Path(scratch, "results")
        command = [*program, "run", scenario, "--out", folder, *flags]
        settings = options.set + (PEAK if options.peak else [])
        command += [word for setting in settings for word in ("--set", setting)]
        with (
            open(pathlib.Path(scratch, "log"), "w+") as log,
            subprocess.Popen(command, stdout=log, stderr=log) as process,
            meanwhile(process, folder),
        ):
            if process.wait() != 0:
                log.seek(0)
                raise SystemExit(f"{flags} failed:\n{log.read()[-1000:]}")
        yield json.loads((folder / "summary.json").read_text()), folder


class Answer:
    """The digests that every run of a scenario must give."""

    def __init__(self, options, tidewarp, scenario):
        self.expected = None if options.set else DIGESTS["peak" if options.peak else scenario.stem]
        if options.oracle:
            with finished_run(options, [tidewarp], scenario, ["--sequential", "--no-report"]) as (summary, _):
                self.expected = digests(summary)
                print(f"{scenario.stem}, sequential: {summary['wall_s']:.1f} s, digests {self.expected}", flush=True)

    def check(self, way, summary):
        self.expected = self.expected or digests(summary)
        if digests(summary) != self.expected:
            raise SystemExit(f"{way} gave the digests {digests(summary)}, and not {self.expected}")


def digests(summary):
    return summary["digest"], summary["event_digest"]
