"""What the reproducers share: the small models in `models/`, and local runs of them."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time

HERE = os.path.dirname(os.path.abspath(__file__))
NET, PORT = f"127.{random.randint(64, 250)}.{random.randint(1, 250)}", random.randint(21000, 21990)
IS_CONTROL = "--control" in sys.argv[1:]


def leave(code, evidence):
    print(evidence)
    sys.exit(code)


@contextlib.contextmanager
def scratch():
    folder = tempfile.mkdtemp()
    try:
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)


def models(folder):
    """$TIDEWARP_KERNEL_MODELS may name a program that was built before."""
    return os.environ.get("TIDEWARP_KERNEL_MODELS") or build(folder)[0] or leave(2, "the models could not be built")


def build(folder, profile=""):
    """Builds `models/` against the checkout that is the working directory, and gives the program and the compiler's words.
    That takes some minutes on a few cores, so $CARGO_TARGET_DIR may name a folder that keeps the build."""
    crate, target = f"{folder}/models", os.path.abspath(os.environ.get("CARGO_TARGET_DIR", f"{folder}/target"))
    shutil.copytree(f"{HERE}/models", crate)
    shutil.copy("Cargo.lock", crate)
    with open(f"{crate}/Cargo.toml", "w") as file:
        file.write('[package]\nname = "kernel-models"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                   f"[profile.release]\n{profile}\n[dependencies]\n"
                   f'tidewarp = {{ path = "{os.path.abspath("crates/tidewarp")}" }}\n'
                   f'tidewarp-model = {{ path = "{os.path.abspath("crates/engine/model")}" }}\n')
    built = subprocess.run(["cargo", "build", "--quiet", "--release", "--target-dir", target], cwd=crate, stderr=subprocess.PIPE, text=True, check=False)
    sys.stderr.write(built.stderr)
    return None if built.returncode else shutil.copy(f"{target}/release/kernel-models", folder), built.stderr


def scenario(folder, model, **keys):
    with open(f"{folder}/{model}.toml", "w") as file:
        file.write(f'model = "{model}"\n' + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items()))
    return file.name


class Run:
    """A run into a fresh folder. Its agents and workers end with its command."""

    def __init__(self, program, scenario, *options):
        self.out, self.began = tempfile.mkdtemp(dir=os.path.dirname(scenario)), time.time()
        command = [program, "run", scenario, "--out", self.out, "--no-report", *options]
        self.process = subprocess.Popen(command, stdout=open(f"{self.out}.log", "w"), stderr=subprocess.STDOUT)  # noqa: SIM115

    def finish(self, seconds):
        """Interrupts it if it takes longer than this. Gives its summary."""
        try:
            self.is_late = False
            self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.is_late = True
            self.process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(15)
        finally:
            self.process.kill()
            self.code, self.seconds = self.process.wait(), time.time() - self.began
        return self.read("summary.json")

    def read(self, name):
        try:
            with open(f"{self.out}/{name}") as file:
                return json.load(file)
        except (OSError, ValueError):
            return {}

    def log(self):
        with open(f"{self.out}.log") as file:
            return file.read()


def reference(program, scenario):
    summary = Run(program, scenario, "--sequential").finish(120)
    if summary.get("state") != "finished":
        leave(2, "the sequential run did not finish")
    return summary


def is_same(one, other):
    return all(one.get(key) == other.get(key) for key in ["state", "digest", "event_digest", "events_committed", "model"])


@contextlib.contextmanager
def cluster(program, folder, machines, *options):
    """Agents on loopback. Gives them, and the options that reach them."""
    hosts, keys = [f"{NET}.{number + 1}:{PORT}" for number in range(machines)], f"{folder}/keys"
    if not os.path.exists(keys):
        subprocess.run([program, "credentials", keys], capture_output=True, check=False)
    agents = [subprocess.Popen([program, "agent", "--hosts", ",".join(hosts), "--address", host, "--data", f"{folder}/data-{number}",
                                "--credentials", keys, *options], stdout=open(f"{folder}/agent-{number}.log", "w"), stderr=subprocess.STDOUT)  # noqa: SIM115
              for number, host in enumerate(hosts)]
    try:
        access = ["--cluster", ",".join(f"https://{host}" for host in hosts), "--credentials", keys]
        for _ in range(40):
            time.sleep(1)
            if subprocess.run([program, "runs", *access, "--wait", "1s"], capture_output=True, check=False).returncode == 0:
                break
        else:
            leave(2, "the cluster did not form")
        yield agents, access
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()
