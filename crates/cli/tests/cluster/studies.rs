//! A study on a cluster that loses a machine, and its disk, in any phase, or that loses an input.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use reqwest::StatusCode;
use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Cluster, eventually, signal};
use crate::scenarios::submit;

fn assign(cluster: &Cluster, out: &str) -> Command {
    let mut command = cluster.command("assign");
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml"));
    command.args(
        "--set city.intersections=4000 --set demand.trips=30000 --gap 0 --iterations 7 --no-report"
            .split(' '),
    );
    command.arg("--out").arg(cluster.path(out)).stdout(Stdio::null());
    command
}

fn json(path: &Path) -> Value {
    fs::read(path).map_or(Value::Null, |bytes| serde_json::from_slice(&bytes).unwrap())
}

fn lose_a_machine_during(phase: &str, choose: fn(&Cluster) -> usize) {
    let mut cluster = Cluster::start(3);
    assert!(assign(&cluster, "sequential").arg("--sequential").status().unwrap().success());
    let (victim, out) = (choose(&cluster), cluster.path("out"));
    let url = format!("https://{}", cluster.api.addresses[victim]);
    let mut study = assign(&cluster, "out").args(["--cluster", &url]).spawn().unwrap();
    let recoveries = |name: &str| {
        let record = json(&out.join("chain-record.json"));
        record["runs"].as_array()?.iter().find(|run| run["name"] == name)?["recoveries"].as_u64()
    };
    // A run may end just before the blow falls, and then the next of its phase gets another.
    let was_hit = (2..=6).map(|iteration| format!("{iteration:03}-{phase}")).any(|name| {
        let is_under_way = || out.join("runs").join(&name).exists() && !cluster.workers(victim).is_empty();
        eventually("the run to be under way", || {
            (is_under_way() || recoveries(&name).is_some()).then_some(())
        });
        cluster.kill(victim);
        fs::remove_dir_all(cluster.data(victim)).unwrap();
        let was_hit = eventually("the run to finish without it", || recoveries(&name)) > 0;
        let is_copied = |table| out.join("runs").join(&name).join(table).exists();
        assert!(!is_copied("plans") && !is_copied("link_delays"), "the client fetched the tables of {name}");
        cluster.boot(victim);
        was_hit
    });
    assert!(study.wait().unwrap().success() && was_hit);
    assert_eq!(
        json(&out.join("study.json"))["digest"],
        json(&cluster.path("sequential/study.json"))["digest"]
    );
}

#[test]
fn a_machine_is_lost_while_loading() {
    lose_a_machine_during("loading", Cluster::follower);
}

#[test]
fn a_machine_is_lost_while_replanning() {
    lose_a_machine_during("replanning", Cluster::follower);
}

#[test]
fn a_machine_is_lost_while_admitting() {
    lose_a_machine_during("admission", Cluster::follower);
}

#[test]
fn the_coordinator_is_lost_while_replanning() {
    lose_a_machine_during("replanning", Cluster::coordinator);
}

/// A machine fetches only the plans of its own tiles, and once for all its workers. The delays, which each needs whole, are
/// slight here.
#[test]
fn the_inputs_that_a_cluster_fetches_do_not_grow_with_its_workers() {
    let study = |machines: usize, workers: &str| {
        let cluster = Cluster::with_operators_etcd(machines);
        let mut study = cluster.command("assign");
        study.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml"));
        let options = "--set city.intersections=90000 --set demand.trips=150000 --set demand.mean_links=12 \
                       --set demand.hotspot=[] --set incident=[] --iterations 1 --skim-minutes 0 --no-report";
        study.args(options.split(' ')).args(["--workers", workers, "--out"]).arg(cluster.path("out"));
        study.args(["--cluster", &format!("https://{}", cluster.api.addresses[0])]).stdout(Stdio::null());
        assert!(study.status().unwrap().success());
        let fetched = |machine| input_bytes(&cluster, machine);
        ((0..machines).map(fetched).sum::<u64>(), json(&cluster.path("out/study.json"))["digest"].take())
    };
    let ((few, digest), (many, same)) = (study(2, "2"), study(8, "32"));
    assert!(few > 1 << 20 && many < few * 3 / 2, "2 workers fetched {few} bytes, and 32 fetched {many}");
    assert_eq!(digest, same);
}

#[test]
fn cancel_stops_the_run_that_a_killed_study_has_left_going() {
    let cluster = Cluster::new(3).debugged().booted();
    let (url, out) = (format!("https://{}", cluster.api.addresses[0]), cluster.path("out"));
    let mut study =
        assign(&cluster, "out").args(["--cluster", &url, "--worker-timeout", "10m"]).spawn().unwrap();
    let states = || eventually("the runs", || cluster.api.json(0, "/runs")).to_string();
    eventually("an iteration", || (json(&out.join("study.json"))["iterations"].as_u64()? > 0).then_some(()));
    // A worker that is stopped in time holds its run.
    let held = eventually("a run to be held", || {
        let worker = cluster.workers(1).pop()?;
        signal(worker, Signal::STOP);
        let runs = states();
        sleep(Duration::from_secs(1));
        let is_held = runs.contains("running") && states() == runs && cluster.workers(1) == [worker];
        is_held.then_some(worker).or_else(|| (signal(worker, Signal::CONT), None).1)
    });
    study.kill().and_then(|()| study.wait()).unwrap();
    let said = cluster.command("cancel").arg(&out).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("has stopped"), "{said:?}");
    assert!(!states().contains("running") && states().contains("stopped"), "{}", states());
    signal(held, Signal::CONT);
    assert!(cluster.command("resume").arg(&out).arg("--no-report").output().unwrap().status.success());
}

#[test]
fn a_study_shows_its_iteration_its_gap_and_the_time_left() {
    let cluster = Cluster::start(3);
    let mut study = assign(&cluster, "out");
    study.args(["--cluster", &format!("https://{}", cluster.api.addresses[0])]).stderr(Stdio::piped());
    let mut study = study.spawn().unwrap();
    let mut lines = BufReader::new(study.stderr.take().unwrap()).lines().map(Result::unwrap);
    let page = lines.find_map(|line| Some(line.strip_prefix("live page: ")?.to_owned())).unwrap();
    let (url, token) = page.trim_end_matches(')').split_once("/live# (its token is in ").unwrap();
    let line = lines.find(|line| line.starts_with("iteration   2")).unwrap();
    assert!(line.contains("gap") && line.ends_with(" left)"), "{line}");
    let ask = |token: &str| cluster.api.http.get(format!("{url}/outlook")).bearer_auth(token).send().unwrap();
    let shown: Value =
        serde_json::from_str(&ask(fs::read_to_string(token).unwrap().trim()).text().unwrap()).unwrap();
    let outlook = &shown["outlook"];
    assert!(outlook["stage"].as_str().unwrap().starts_with("iteration"), "{shown}");
    assert!(outlook["figures"][0][0] == "gap" && outlook["seconds_left"].is_u64(), "{shown}");
    assert_eq!(ask("another").status(), StatusCode::UNAUTHORIZED);
    study.kill().and_then(|()| study.wait()).unwrap();
}

#[test]
fn a_run_whose_input_is_gone_stops_at_once() {
    let (cluster, path) = (Cluster::start(3), "/runs/0000000000000001");
    let loading = "model = 'traffic'\nseed = 1\nstart = '07:00'\nend = '08:00'\ncity.intersections = 400\ndemand.trips = 100\nloading.plans = '0000000000000002'";
    let reason = match submit(&cluster, path, loading) {
        // A worker may find that out before the submission is saved, which is then refused.
        (StatusCode::GONE, refusal) => serde_json::from_str::<Value>(&refusal).unwrap()["error"].take(),
        _ => {
            eventually("a stop", || cluster.api.json(0, path).filter(|it| it["state"] == "stopped"))["reason"]
                .take()
        }
    };
    let reason = reason.as_str().unwrap();
    assert!(reason.starts_with("its input, run 0000000000000002, is gone"), "{reason}");
}

/// With both machines still there, each has the tiles that it had.
#[test]
fn a_machine_keeps_its_inputs_through_a_recovery() {
    let fetched = |kills_a_worker: bool| {
        let cluster = Cluster::with_operators_etcd(2);
        let mut study = cluster.command("assign");
        study.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml"));
        study.args("--iterations 1 --balancer none --skim-minutes 0 --no-report".split(' '));
        study.args(["--cluster", &format!("https://{}", cluster.api.addresses[0]), "--out"]);
        let mut study = study.arg(cluster.path("out")).stdout(Stdio::null()).spawn().unwrap();
        eventually("the plans to be fetched", || (input_bytes(&cluster, 1) > 0).then_some(()));
        cluster.workers(1).into_iter().filter(|_| kills_a_worker).for_each(|it| signal(it, Signal::KILL));
        assert!(study.wait().unwrap().success());
        let recoveries = json(&cluster.path("out/chain-record.json"))["runs"][1]["recoveries"].take();
        assert_eq!(recoveries, u64::from(kills_a_worker));
        input_bytes(&cluster, 0) + input_bytes(&cluster, 1)
    };
    assert_eq!(fetched(true), fetched(false));
}

fn input_bytes(cluster: &Cluster, machine: usize) -> u64 {
    let metrics =
        String::from_utf8(eventually("the metrics", || cluster.api.get(machine, "/metrics"))).unwrap();
    metrics
        .lines()
        .find_map(|line| line.strip_prefix("tidewarp_input_bytes_total "))
        .unwrap()
        .parse()
        .unwrap()
}
