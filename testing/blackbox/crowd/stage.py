"""Runs a cluster under many clients and under faults. Importing this reads the options, and sets up the machines and the record."""

import argparse
import itertools
import json
import random
import threading
from pathlib import Path

import pyarrow
import pyarrow.ipc
import pyarrow.parquet
import rig
from rig import now

PROFILES = {
    "calm": {},
    "cuts": {"pause": 3, "isolate": 3, "partial": 3, "one_way": 3, "split": 2, "pause_part": 2, "no_majority": 1, "kill_worker": 1},
    "kills": {"kill_worker": 2, "kill_agent": 4, "kill_member": 2, "pause": 2, "isolate": 1, "partial": 1, "one_way": 1, "term": 2, "rolling": 1},
    "disks": {"kill_agent": 2, "empty_disk": 3, "old_disk": 3, "drain": 4, "term": 1, "pause": 1, "isolate": 1, "two_away": 2, "damage": 1},
    "power": {"power_cut": 4, "kill_members": 3, "hosts_off": 2, "kill_agent": 2, "old_disk": 2, "empty_disk": 1, "isolate": 1, "partial": 1, "drain": 1},
    "losses": {"lose_two": 2, "two_away": 2, "most_away": 2, "kill_agent": 2, "power_cut": 1, "partial": 1},
    "restore": {"restore_hosts": 2, "power_cut": 1, "wrong_dead": 1, "kill_agent": 1},
}
PROFILES["all"] = {name: 1 for profile in ("cuts", "kills", "disks", "power") for name in PROFILES[profile]}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=Path)
parser.add_argument("--faults", default="kills", help=f"one of {list(PROFILES)}, or names of faults with commas between")
parser.add_argument("--seconds", type=float, default=120)
parser.add_argument("--hosts", type=int, default=3)
parser.add_argument("--guests", type=int, default=3)
parser.add_argument("--zones", default="", help="a letter for each machine")
parser.add_argument("--own-etcd", action="store_true", help="uses an etcd of the operator's, which `kill_members` empties")
parser.add_argument("--at-once", type=int, default=1, help="how many faults may overlap")
parser.add_argument("--undated", type=float, default=0.0, help="the share of commands that are sent without `after` or `lineage`")
parser.add_argument("--pace", type=int, default=1, help="multiplies the clients that give commands")
parser.add_argument("--kept", type=int, default=0, help="begins with so many finished runs, and as many deleted ones")
parser.add_argument("--patience", type=float, default=30)
parser.add_argument("--clocks", action="store_true", help="gives each agent a wall clock that is up to ten minutes off")
parser.add_argument("--seed", type=int, default=random.getrandbits(32))
options = parser.parse_args()
folder = rig.isolate()
rig.shell(f"mount -t tmpfs -o size=4g tmpfs {folder}")
options.out.mkdir(parents=True)
pyarrow.set_cpu_count(1)
cluster = rig.Cluster(folder, options.hosts + options.guests, options.hosts, options.zones, start=False, own_etcd=options.own_etcd)
machines, record, record_lock = cluster.machines, open(options.out / "record.jsonl", "w"), threading.Lock()  # noqa: SIM115
clients_stop, faults_stop, serial = threading.Event(), threading.Event(), itertools.count(1)
runs, states, gone = {}, {}, {}  # What the clients go by. The checker uses none of it.
weights = PROFILES.get(options.faults, None if options.faults in PROFILES else dict.fromkeys(options.faults.split(","), 1))
cluster.tidewarp("credentials", folder / "readers", "--read-only-from", cluster.keys)
readers_token = (folder / "readers/token").read_text().strip()


def clock():
    return round(now() - cluster.began, 5)


def note(kind, **fields):
    line = json.dumps(dict(kind=kind, **fields), separators=(",", ":"))
    with record_lock:
        record.write(line + "\n")


