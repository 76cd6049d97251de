"""On 16 machines or more, relays pass frames on. One whose agent stutters may be asked to before it knows the others' ports."""

import re
import shutil
from itertools import cycle

from record import commands
from record.history import now
from record.run import wait_for


def run_beside(trial, machine):
    """Returns whether every machine took part, which one that was lately found too slow does not."""
    run, folder, began = trial.run, trial.run.folder / "again", now()
    with machine.suffering("stuttering_agent"):
        run.note("pause an agent for 60 ms in every 80", machine)
        run.history.add("at work")
        said = commands.inspect(run, folder, "run", *trial.arguments, *run.cluster, "--out", folder, "--no-report").said
    run.history.add("accepted", run=commands.read_run_id(folder), seed=None)
    recoveries, endings = commands.read_summary(folder)["recoveries"], re.findall(r"epoch \d+ ended: (.*)", said)
    run.history.add("run beside a stutter", began, recoveries=recoveries, endings=endings)
    shutil.rmtree(folder)
    return f"on {len(trial.cluster.machines)} machines" in said


def start_runs_beside_stuttering_agents(times):
    """The start of each run is one chance. The agents take turns, but for etcd's hosts."""

    def episode(trial):
        machines = cycle(trial.cluster.machines[trial.cluster.etcd_members :])
        for _ in range(times):
            wait_for("a run on every machine", lambda: run_beside(trial, next(machines)))

    return episode
