"""Keeps one machine sick until standard input ends. It is a program of its own, so that the clients do not upset its timing.

    ailments.py AILMENT AGENT_PID
"""

import os
import select
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path


def workers(agent):
    """Trials too."""
    found = []
    for task in Path(f"/proc/{agent}/task").iterdir():
        with suppress(OSError):
            children = (task / "children").read_text().split()
            found += [int(it) for it in children if Path(f"/proc/{it}/cmdline").read_text().endswith("worker\0")]
    return found


def send(number, processes):
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process, number)


def pause(processes, paused_s, free_s):
    send(signal.SIGSTOP, processes)
    time.sleep(paused_s)
    send(signal.SIGCONT, processes)
    time.sleep(free_s)


def dying_workers(agent):
    send(signal.SIGKILL, workers(agent))
    time.sleep(0.01)


def starved_workers(agent):
    pause(workers(agent), 0.098, 0.002)


def stuttering_agent(agent):
    pause([agent], 0.06, 0.02)


if __name__ == "__main__":
    ailment, agent = globals()[sys.argv[1]], int(sys.argv[2])
    print("begun", flush=True)
    while not select.select([sys.stdin], [], [], 0)[0]:
        ailment(agent)
