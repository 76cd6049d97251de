"""A storm in which machines are drained two at a time while another fault strikes, and erased once that is allowed."""

import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress

from record.history import now
from record.run import wait_for

from .machine import Machine
from .storm import Storm


class DrainStorm(Storm):
    """The two may hold both copies of a piece, so a drain that returns too soon loses it."""

    def strike(self, fault: Callable[..., None], faults: ExitStack, untouched: list[Machine]) -> None:
        if len(untouched) < 5 or self.draws.random() < 0.3:
            return super().strike(fault, faults, untouched)
        pair, began = [untouched.pop(), untouched.pop()], now()
        command = self.start_drain(pair)
        ending = faults.enter_context(ExitStack())
        ending.callback(self.end_drain, command, pair, began)
        time.sleep(self.draws.uniform(0, 0.5))
        super().strike(fault, faults, untouched)
        # A drain that has to wait for the fault is ended after it.
        with suppress(subprocess.TimeoutExpired):
            command.wait(10)
            ending.close()

    def start_drain(self, machines: list[Machine], *options: str) -> subprocess.Popen[str]:
        command = [machines[0].command[0], "drain", *map(str, machines), *options]
        command += ["--credentials", self.cluster.folder / "credentials"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def end_drain(self, command: subprocess.Popen[str], machines: list[Machine], began: float) -> None:
        wait_for("a drain", lambda: command.poll() is not None)
        names, said = ",".join(map(str, machines)), command.communicate()[0]
        self.history.add("drain", began, machines=names, exit_code=command.returncode, said=said)
        assert command.returncode in (0, 2, 3), said
        if command.returncode != 0:
            wait_for("a drain to be undone", lambda: self.start_drain(machines, "--undo").wait() == 0)
            return
        with self.cluster.down(*machines):
            for machine in machines:
                machine.wipe()
        self.history.add("fault", began, name="drain and erase two machines", machine=names)
