"""What the benchmarks of verdicts share: their options, and studies and comparisons that are made once and kept."""

import argparse
import concurrent.futures
import json
import os
import pathlib
import shlex
import shutil
import subprocess

import projects


class Bench:
    def __init__(self, description, add_options):
        parser = argparse.ArgumentParser(description=description)
        parser.add_argument("networks", type=pathlib.Path, help="a line for each: a name, and the arguments of import")
        parser.add_argument("--work", type=pathlib.Path, required=True, help="keeps what is done, to carry on from")
        parser.add_argument("--program", default="target/release/tidewarp")
        parser.add_argument("--projects", type=int, default=5, help="for each network")
        parser.add_argument("--draw", type=int, default=1, help="the seed for drawing them")
        parser.add_argument("--length", type=int, default=1, help="the links in a row that each changes")
        add_options(parser)
        self.options = parser.parse_args()
        lines = map(shlex.split, self.options.networks.read_text().splitlines())
        self.networks = {words[0]: words[1:] for words in lines if words}

    def each(self, function, cases):
        """Calls the function with each case, on as many cores as this process may use."""
        with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            return list(pool.map(lambda case: function(*case), cases))

    def run(self, *arguments):
        return subprocess.run([self.options.program, *map(str, arguments)], capture_output=True, text=True)

    def study(self, network, name="whole", importing=()):
        folder = self.options.work / network / name
        if not (folder / "study/report.html").exists():
            shutil.rmtree(folder, ignore_errors=True)
            for command in (
                ["import", *self.networks[network], *importing, "--out", folder],
                ["assign", folder / "scenario.toml", "--sequential", "--out", folder / "study"],
            ):
                if (ended := self.run(*command)).returncode:
                    raise SystemExit(f"{command}: {ended.stderr}")
        return folder / "study"

    def projects(self, network):
        """The files of the projects that are drawn for a network."""
        study = self.study(network)
        for name, text in projects.draw(study, self.options.projects, self.options.draw, self.options.length):
            (path := study.parents[1] / f"{name}.toml").write_text(text)
            yield path

    def compare(self, study, project, name, *options):
        """The contents of comparison.json, or None if the project cuts trips off."""
        out = study.parent / f"{project.stem}-{name}"
        record = out.with_suffix(".json")
        if not record.exists():
            shutil.rmtree(out, ignore_errors=True)
            ended = self.run("compare", study, "--project", project, *options, "--sequential", "--no-report", "--out", out)
            if ended.returncode and "no way to their destinations" not in ended.stderr:
                raise SystemExit(f"{out}: {ended.stderr}")
            record.write_text("null" if ended.returncode else (out / "comparison.json").read_text())
            shutil.rmtree(out, ignore_errors=True)
        return json.loads(record.read_text())
