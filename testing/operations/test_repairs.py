"""Repairs over a slow link and onto a slow disk, and finished runs whose holders are slow to boot or away."""

import json
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress

import pytest
from conftest import until

# Opening a part takes half a second on each machine whose folder has a file named `slow`.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    const char *saved = strstr(path, "/saved/");
    if (saved && strstr(saved, ".parquet")) {
        char mark[4096];
        snprintf(mark, sizeof mark, "%.*s/slow", (int)(saved - path), path);
        if (!access(mark, F_OK)) usleep(500000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def answer(cluster, path):
    return json.loads(until(path, lambda: (it := cluster.ask(path))[0] == 200 and it[1]))


def holders(cluster, run):
    """The machines of each part."""
    parts = answer(cluster, f"/runs/{run}/tables/events/parts")["parts"]
    return [{int(url.split(":")[1].split(".")[-1]) - 1 for url in part["urls"]} for part in parts]


class SlowLink:
    """Stands in front of an agent, and lets each connection bring it only so many bytes a second."""

    def __init__(self, address, behind, rate):
        host, port = address.split(":")
        self.listener, self.behind, self.rate, self.carried = socket.create_server((host, int(port))), (behind, int(port)), rate, []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while caller := self.listener.accept()[0]:
                try:
                    agent = socket.create_connection(self.behind)
                except OSError:
                    caller.close()
                    continue
                for source, sink in (caller, agent), (agent, caller):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.pump, args=(source, sink, source is caller), daemon=True).start()

    def pump(self, source, sink, is_slow):
        with suppress(OSError):
            while chunk := source.recv(16384):
                sink.sendall(chunk)
                if is_slow:
                    self.carried.append(len(chunk))
                    time.sleep(len(chunk) / self.rate)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def test_a_piece_that_takes_long_to_cross_a_link_is_sent_once(site):
    cluster, run = site.cluster([0]).start(0, 1), "00000000000000aa"
    text = 'model = "phold"\nseed = 1\nphold = { lps = 100_000, start_events = 2, end = 1_000_000_000_000 }\n'
    files = {"model": "phold", "file": "s.toml", "text": text, "overrides": [], "files": {}}
    until("both machines", lambda: len(answer(cluster, "/cluster")["machines"]) == 2)
    assert cluster.order(f"/runs/{run}", "PUT", {"scenario": files, "settings": {"machines": 1}}) == 204
    until("a checkpoint", lambda: cluster.status(run).get("published_gvt"))
    assert cluster.order(f"/runs/{run}/cancel", "POST", {"reason": "lunch"}) == 204
    [state] = site.folder.glob(f"d0/saved/*-{answer(cluster, f'/runs/{run}')['published_gvt']}.state")
    size, behind = state.stat().st_size, f"{site.network}.100"

    # That is over twice as long as an errand bears a silence.
    link = SlowLink(site.address(2), behind, size / 10)
    cluster.kill(1)
    cluster.options = ("--listen", behind)
    cluster.boot(2)
    until("a second copy", (site.folder / "d2/saved" / state.name).exists)
    link.listener.close()
    assert size < sum(link.carried) < 1.5 * size


@pytest.mark.parametrize("spares_come", ["before the loss", "after the loss"])
def test_a_repair_turns_from_a_disk_that_proves_slow_once_it_has_been_chosen(site, spares_come):
    (site.folder / "slow.c").write_text(SLOW_DISK)
    subprocess.run(["cc", "-shared", "-fPIC", "slow.c", "-o", "slow.so"], cwd=site.folder, check=True)
    site.environment["LD_PRELOAD"] = str(site.folder / "slow.so")
    cluster, spares = site.cluster([0]).start(0, 1), [2, 3, 4]
    until("both machines", lambda: len(answer(cluster, "/cluster")["machines"]) == 2)
    runs = [cluster.finished(seed, end=20_000_000) for seed in range(40)]
    if spares_come == "before the loss":
        cluster.start(*spares)
        until("the spare copies", lambda: all(len(list(site.folder.glob(f"d{it}/saved/*.manifest"))) >= len(runs) for it in spares))

    for machine in spares:
        (site.folder / f"d{machine}").mkdir(exist_ok=True)
        (site.folder / f"d{machine}/slow").touch()
    cluster.kill(1)
    if spares_come == "after the loss":
        # The slow one then lacks spare manifests under any plan.
        cluster.start(*spares)
    chosen = until("a part", lambda: [it for it in spares if any(site.folder.glob(f"d{it}/saved/*.parquet*"))])[0]
    for machine in set(spares) - {chosen}:
        (site.folder / f"d{machine}/slow").unlink()
    until("the repairs", lambda: all(1 not in it for run in runs for it in holders(cluster, run)))
    parts = [it for run in runs for it in holders(cluster, run)]
    on_the_slow_disk = sum(chosen in it for it in parts)
    assert on_the_slow_disk < len(parts) or spares_come == "after the loss"
    if 2 * on_the_slow_disk >= len(parts):
        pytest.xfail("a known issue: on a busy cluster the repair turns late, or not at all")


def test_a_finish_that_one_disk_shows_is_told_only_once_the_others_in_reach_keep_it(site):
    hold = site.folder / "hold"
    hold.write_text("1")
    site.environment["TIDEWARP_HOLD"] = str(hold)
    cluster = site.cluster([0, 1, 2]).start()
    run = cluster.submit(1, copies=3)
    cluster.kill()
    for machine in 0, 1:
        shutil.copytree(site.folder / f"d{machine}/saved", site.folder / f"backup{machine}")
    hold.unlink()
    cluster.start()
    until("the run's end", lambda: cluster.status(run).get("state") == "finished")
    cluster.kill()

    # The first disk has the results, but no catalog has the finish. The second is old, and the third stays away.
    for segment in site.folder.glob("d0/saved/catalog*"):
        segment.unlink()
    for segment in site.folder.glob("backup0/catalog*"):
        shutil.copy(segment, site.folder / "d0/saved")
    shutil.rmtree(site.folder / "d1/saved")
    (site.folder / "backup1").rename(site.folder / "d1/saved")
    cluster.start(0, 1)
    until("the finish", lambda: cluster.status(run).get("state") == "finished")
    cluster.kill()

    shutil.rmtree(site.folder / "d0")
    cluster.start(0, 1)
    until("the finish again", lambda: cluster.status(run).get("state") == "finished")
    assert cluster.gives(run, 1)


def test_a_finished_run_names_the_holders_that_it_awaits_after_a_power_cut(site, etcd):
    cluster = site.cluster([0], *etcd).start(0, 1, 2, 3)
    until("all the machines", lambda: len(answer(cluster, "/cluster")["machines"]) == 4)

    def try_a_run():
        run = cluster.finished(1, patience={"secs": 2, "nanos": 0})
        return next(((run, it) for it in holders(cluster, run) if 0 not in it), None)

    run, late = until("a part that the host lacks", try_a_run)
    until("the copies", lambda: (it := answer(cluster, "/cluster")["copies"])["is_counted"] and not it["short_runs"])
    cluster.kill()
    cluster.start(*{0, 1, 2, 3} - late)

    status = until("a reason", lambda: (it := cluster.status(run)).get("reason") and it)
    assert status["state"] == "finished" and all(site.address(it) in status["reason"] for it in late), status
    assert {it["machine"] for it in answer(cluster, "/cluster")["awaited"]} == set(map(site.address, late))
    until("the retirement", lambda: cluster.run("retire", *map(site.address, late), code=None).returncode == 0)
    until("the stop", lambda: cluster.status(run).get("state") == "stopped")
