"""What operators do to clusters and their disks, by the documents, with a fault or a slip on the way."""

import json
import shutil
import time

import pytest
from conftest import PROGRAM, PROJECT, until

ID = "00000000000000aa"


def with_every_kind_of_run(cluster):
    """The last host misses the deletion and the cancel. Then the power is cut."""
    cluster.start()
    runs = {"finished": cluster.finished(1), "deleted": cluster.finished(2)}
    cluster.kill(cluster.hosts[-1])
    assert cluster.order(f"/runs/{runs['deleted']}", "DELETE") == 204
    runs["cancelled"] = cluster.cancelled(3)
    runs["unfinished"] = cluster.begun(4, runs_at_once=1)
    runs["queued"] = cluster.submit(5, runs_at_once=1)
    cluster.kill()
    return runs


def check_every_kind_of_run(cluster, runs):
    states = cluster.states()
    assert list(states) == [run for kind, run in runs.items() if kind != "deleted"]
    assert cluster.order(f"/runs/{runs['deleted']}", "GET") == 404
    assert cluster.gives(runs["finished"], 1)
    for run, seed in [(runs["unfinished"], 4), (runs["queued"], 5)]:
        said = cluster.site.run("follow", f"{cluster.url()}/runs/{run}", code=None).stderr
        if "a different build saved this run" in said or "an earlier release left this run unfinished" in said:
            assert cluster.order(f"/runs/{run}/resume", "POST", {}) == 204
        assert cluster.gives(run, seed)
    assert cluster.states()[runs["cancelled"]] == "stopped"
    assert cluster.order(f"/runs/{runs['cancelled']}/resume", "POST", {}) == 204
    assert cluster.gives(runs["cancelled"], 3)


@pytest.fixture(params=["this build", "the last release"])
def before(request):
    return PROGRAM if request.param == "this build" else request.getfixturevalue("earlier")


def test_an_upgrade_keeps_every_kind_of_run(site, any_earlier, etcd):
    runs = with_every_kind_of_run(site.cluster([0, 1, 2], *etcd, program=any_earlier))
    check_every_kind_of_run(site.cluster([0, 1, 2], *etcd).start(), runs)
    assert not [path for path in site.folder.glob("d?/**/*") if path.name in ("token", "ca.key")]
    assert not [path for path in site.folder.glob("d?/saved") if path.stat().st_mode & 0o077]


def test_so_does_one_that_is_made_a_machine_at_a_time(site, earlier, etcd):
    cluster = site.cluster([0, 1, 2], *etcd, program=earlier)
    runs = with_every_kind_of_run(cluster)
    cluster.start().program = PROGRAM
    for machine in cluster.hosts:
        cluster.kill(machine)
        cluster.boot(machine)
        time.sleep(3)
    check_every_kind_of_run(cluster, runs)


def test_so_does_a_damaged_catalog(site, etcd):
    cluster = site.cluster([0, 1, 2], *etcd)
    runs = with_every_kind_of_run(cluster)
    assert [path.write_text("not what it was") for path in site.folder.glob("d0/saved/catalog-*")]
    check_every_kind_of_run(cluster.start(), runs)


@pytest.mark.parametrize("place", ["cluster", "workers", "sequential"])
@pytest.mark.parametrize("verb", ["run", "assign"])
def test_traffic_that_an_earlier_release_left_unfinished_is_resumed(site, any_earlier, verb, place):
    cluster = site.cluster([0, 1, 2], program=any_earlier)
    where = {"workers": ["--workers", 2], "sequential": ["--sequential"]}.get(place)
    words = [verb, PROJECT / "testing/blackbox/town.toml", *(where or ["--cluster", cluster.start().url()])]
    if verb == "assign":
        words += ["--set", "city.intersections=2500", "--set", "demand.trips=20_000", "--gap", 0, "--iterations", 8]
    command, record = site.spawn("command", *words, "--out", "out", program=any_earlier), site.folder / "out/chain-record.json"
    if verb == "assign":
        until("some runs", lambda: record.exists() and len(json.loads(record.read_text())["runs"]) > 3)
    else:
        until("a part", (site.folder / "out/trips/part-000000.parquet").exists)
    command.kill()
    assert command.wait(), "it had finished"
    cluster.kill()
    if not where:
        site.cluster([0, 1, 2]).start()
    site.run("resume", "out")
    site.run("verify", "out/final" if verb == "assign" else "out")
    if verb == "assign":
        assert "runs have the digests and totals of sequential runs" in site.run("verify", "out").stdout


@pytest.mark.parametrize("hosts", [[2, 1, 0], [0, 2, 3], [0, 1, 2, 3, 4]], ids=str)
def test_a_change_of_hosts_keeps_every_kind_of_run(site, before, etcd, hosts):
    runs = with_every_kind_of_run(first := site.cluster([0, 1, 2], *etcd, program=before))
    cluster = first.with_hosts(hosts).start()
    if gone := [site.address(machine) for machine in range(3) if machine not in hosts]:
        assert cluster.order(f"/runs/{runs['finished']}/resume", "POST", {"dead": gone}) == 204
        if before != PROGRAM:
            # Its disks do not name their hosts, so they cannot show that no other has been left out.
            placeholder, listing = f"first-hosts:{cluster.options[-1]}", cluster.run("runs", code=1)
            assert placeholder in listing.stderr
            cluster.run("retire", placeholder)
    check_every_kind_of_run(cluster, runs)


def test_so_does_a_change_of_hosts_that_is_taken_back(site, etcd):
    runs = with_every_kind_of_run(first := site.cluster([0, 1, 2], *etcd))
    first.with_hosts([0, 1, 3]).start().kill()
    cluster = site.cluster([0, 1, 2], *etcd).start()
    assert cluster.order(f"/runs/{runs['finished']}/resume", "POST", {"dead": [site.address(3)]}) == 204
    check_every_kind_of_run(cluster, runs)


@pytest.mark.parametrize("seconds", [0.05, 0.3, 0.8])
def test_so_does_one_in_which_the_power_is_cut(site, seconds):
    runs = with_every_kind_of_run(first := site.cluster([0, 1, 2]))
    after = first.with_hosts([2, 0, 1])
    for machine in after.hosts:
        after.boot(machine)
    time.sleep(seconds)
    after.kill()
    check_every_kind_of_run(after.start(), runs)


def test_so_does_a_slip_in_one_agents_hosts(site):
    runs, slip = with_every_kind_of_run(site.cluster([0, 1, 2])), site.cluster([0])
    slip.start().kill()
    check_every_kind_of_run(site.cluster([0, 1, 2]).start(), runs)


def test_adoption_keeps_every_kind_of_run_in_both_clusters(site, before):
    runs = with_every_kind_of_run(site.cluster([0, 1, 2], program=before))
    untouched = site.files("d0/saved", "d1/saved", "d2/saved")
    other = site.cluster([5, 6, 7]).start(5, 6, 7, 0, 1, 2)
    time.sleep(5)
    assert other.states() == {}
    other.run("adopt", "--from", other.foreign()[0]["from"])
    other.kill()
    check_every_kind_of_run(other.start(5, 6, 7, 0, 1, 2), runs)
    other.run("delete", runs["finished"])
    other.run("adopt", "--from", other.foreign()[0]["from"])
    assert runs["finished"] not in other.states()
    other.kill()
    assert site.files("d0/saved", "d1/saved", "d2/saved") == untouched
    check_every_kind_of_run(site.cluster([0, 1, 2]).start(), runs)


def test_the_old_folders_may_go_once_adopt_shows_their_runs_as_here(site):
    """The second disk comes after the first has been adopted, and has pieces that the first lacks."""
    first = site.cluster([0, 1, 2]).start()
    run = first.finished(1)
    first.kill()
    other = site.cluster([5, 6, 7]).start(5, 6, 7, 0)
    origin = other.foreign()[0]["from"]
    other.run("adopt", "--from", origin, code=None)
    other.start(1, 2)
    until("the late disks", lambda: len(other.foreign()[0]["machines"]) == 3)
    if other.foreign()[0]["adoption"] != "adopted":
        other.run("adopt", "--from", origin)
    assert other.foreign()[0]["adoption"] == "adopted"
    for machine in range(3):
        shutil.rmtree(site.folder / f"d{machine}/saved")
    other.kill()
    other.start(5, 6, 7, 0, 1, 2).states()
    assert other.order(f"/runs/{run}/resume", "POST", {}) == 204
    assert other.gives(run, 1)


@pytest.mark.parametrize("is_labelled", [True, False])
@pytest.mark.parametrize("is_deleted", [True, False])
def test_foreign_disks_with_the_same_id_neither_destroy_a_run_nor_answer_for_it(site, is_labelled, is_deleted):
    ours, theirs = site.cluster([0, 1, 2]).start(), site.cluster([5, 6, 7]).start()
    ours.finished(1, run=ID, copies=3)
    theirs.finished(2, run=ID, copies=3)
    kept = theirs.finished(3, copies=3)
    if is_deleted:
        theirs.run("delete", ID)
        time.sleep(2)
    theirs.kill()
    ours.kill()
    for label in [] if is_labelled else list(site.folder.glob("d[56]/saved/cluster-*")):
        label.unlink()
    untouched = site.files("d5/saved", "d6/saved")
    ours.boot(0, "d5")
    ours.boot(1, "d6")
    assert list(ours.start(2).states()) == [ID]
    assert ours.gives(ID, 1)
    ours.run("adopt", "--from", ours.foreign()[0]["from"], code=0 if is_deleted else 1)
    assert ours.gives(ID, 1) and ours.gives(kept, 3)
    ours.run("delete", ID, kept)
    time.sleep(2)
    assert site.files("d5/saved", "d6/saved") == untouched


def test_a_local_runs_disks_are_adopted(site, before):
    site.run("run", site.scenario(1), "--workers", 2, "--out", "local", program=before)
    cluster = site.cluster([0, 1, 2])
    cluster.boot(0, "local/machines/0")
    cluster.boot(1, "local/machines/1")
    assert cluster.start(2).states() == {}
    cluster.run("adopt", "--from", cluster.foreign()[0]["from"])
    assert cluster.gives(*cluster.states(), 1)


def test_two_clusters_on_one_etcd_keep_apart(site, before):
    etcd = site.etcd()
    first = site.cluster([0, 1, 2], *etcd, program=before).start()
    run = first.finished(1)
    first.kill()
    second = site.cluster([5, 6, 7], *etcd)
    for machine in second.hosts:
        second.boot(machine)
    time.sleep(8)
    assert run not in second.run("runs", "--wait", "5s", code=None).stdout
    second.run("delete", run, "--wait", "5s", code=None)
    second.kill()
    assert site.cluster([0, 1, 2], *etcd).start().gives(run, 1)


def test_a_trial_on_copies_of_the_disks_leaves_the_cluster_alone(site, etcd):
    first = site.cluster([0, 1, 2], *etcd).start()
    run = first.finished(1)
    first.kill()
    for machine in range(3):
        shutil.copytree(site.folder / f"d{machine}/saved", site.folder / f"d{machine + 5}/saved")
    trial = site.cluster([5, 6, 7], *etcd, *(["--etcd-name", "trial"] if etcd else [])).start()
    trial.run("adopt", "--from", trial.foreign()[0]["from"])
    assert trial.gives(run, 1)
    trial.run("delete", run)
    trial.kill()
    assert site.cluster([0, 1, 2], *etcd).start().gives(run, 1)


@pytest.mark.parametrize("harm", ["killed", "removed", "changed", "emptied", "swapped"])
def test_delete_spares_a_run_that_its_folder_lacks(site, before, harm):
    cluster = site.cluster([0, 1, 2], program=before).start()
    words = ["run", site.scenario(1, 30_000), "--out", "out", "--checkpoint-interval", "100ms"]
    command = site.spawn("command", *words, "--cluster", cluster.url(), program=before)
    first, second = (site.folder / f"out/events/part-00000{index}.parquet" for index in (0, 1))
    until("a part", first.exists)
    if harm == "killed":
        command.kill()
    command.wait()
    until("the run's end", lambda: list(cluster.states().values()) == ["finished"])
    cluster.kill()
    cluster, whole = site.cluster([0, 1, 2]).start(), first.read_bytes()
    if harm == "removed":
        first.unlink()
    elif harm == "swapped":
        first.write_bytes(second.read_bytes())
        second.write_bytes(whole)
    elif harm != "killed":
        first.write_bytes(whole[:99] + bytes([whole[99] ^ 1]) + whole[100:] if harm == "changed" else b"")
    site.run("delete", "out", code=2)
    site.run("resume", "out")
    site.run("delete", "out")
    assert hash(site.run("follow", "out").stdout) == site.rows(1)


def test_the_token_that_only_reads_changes_nothing(site):
    cluster = site.cluster([0, 1, 2]).start()
    finished, cancelled = cluster.finished(1), cluster.cancelled(2)
    running = cluster.submit(3, work_ns=20_000_000)
    site.run("credentials", "readers", "--read-only-from", "keys")
    assert {path.name for path in (site.folder / "readers").iterdir()} == {"ca.crt", "token"}
    for verb, run in [("delete", finished), ("cancel", running)]:
        assert site.run(verb, f"{cluster.url()}/runs/{run}", "--credentials", "readers", code=None).returncode
    token, states = (site.folder / "readers/token").read_text().strip(), cluster.states()
    for _ in range(6):
        for method, path, body in [
            ("DELETE", f"/runs/{finished}", None),
            ("PUT", f"/runs/{ID}", {}),
            ("POST", f"/runs/{running}/cancel", {}),
            ("POST", f"/runs/{cancelled}/resume", {"dead": [site.address(2)]}),
            ("POST", "/foreign/unlabelled/adopt", {}),
            ("POST", "/disk/adopt", {}),
        ]:
            assert cluster.order(path, method, body, token) == 403, path
        for path in ["/runs", "/agent", "/metrics", f"/runs/{finished}", f"/runs/{finished}/tables/events/parts"]:
            assert cluster.order(path, "GET", token=token) == 200, path
            assert site.token not in str(cluster.ask(path, token=token)[1])
    assert cluster.states() == states
