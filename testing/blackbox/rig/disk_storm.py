"""A storm in which one machine also comes back, again and again, with an old or an empty disk."""

import shutil

from .machine import shell
from .storm import Storm


class DiskStorm(Storm):
    """Only one disk is harmed in each storm, so every piece keeps a copy if the calm before it has repaired them all."""

    def blow(self, seconds):
        self.victim = self.draws.choice(self.cluster.machines)
        super().blow(seconds / 3)
        # The others' copies are older still when their turn comes.
        for machine in self.cluster.machines:
            if not self.backup(machine).exists():
                with self.cluster.paused(machine):
                    shell(f"mkdir -p '{machine.data}'; cp --archive '{machine.data}' '{self.backup(machine)}'")
        super().blow(seconds * 2 / 3)

    def backup(self, machine):
        return machine.disk / "backup"

    def strike(self, fault, faults, untouched):
        if self.victim in untouched and self.draws.random() < 0.5:
            self.harm_the_disk()
        super().strike(fault, faults, untouched)

    def harm_the_disk(self):
        """The next fault follows at once, before the disk can have caught up."""
        machine = self.victim
        is_old = self.backup(machine).exists() and self.draws.random() < 0.6
        with self.cluster.down(machine):
            shutil.rmtree(machine.data, ignore_errors=True)
            if is_old:
                shell(f"cp --archive '{self.backup(machine)}' '{machine.data}'")
        self.history.add("fault", name=f"return with an {'old' if is_old else 'empty'} disk", machine=machine.name)
