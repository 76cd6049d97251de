"""On 16 machines or more, relays pass frames on. On more than 16, the first agents also pass orders on to the rest.

If one of those stutters, the relays below it may be given a frame to pass on before they have been told that all are ready.
"""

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
    run_id, recoveries = commands.read_run_id(folder), commands.read_summary(folder)["recoveries"]
    run.history.add("accepted", run=run_id, seed=None)
    logs = "".join(it.log.read_text() for it in trial.cluster.machines)
    endings = re.findall(rf"epoch \d+ ended: (.*) run={run_id}", logs)
    run.history.add("run beside a stutter", began, recoveries=recoveries, endings=endings)
    shutil.rmtree(folder)
    return f"on {len(trial.cluster.machines)} machines" in said


def start_runs_beside_stuttering_agents(times):
    """The start of each run is one chance. The first agents take turns."""

    def episode(trial):
        machines = cycle(trial.cluster.others(trial.cluster.coordinator())[:2])
        for _ in range(times):
            wait_for("a run on every machine", lambda: run_beside(trial, next(machines)))

    return episode
